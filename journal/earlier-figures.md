# Figures of earlier builds

These were measured on the way to 0.3.0, against a [kinder stand-in store](stand-in-store.md#as-harsh-as-s3). "Now" means the commit that each section names.
[performance.md](../docs/performance.md) has the current ones.

The [lab](../docs/internals/lab.md) checks every answer behind these figures. Logs are generated, and they and the index are in the stand-in store; nothing has run on AWS.
Sizes are uncompressed, and MB is 10^6 bytes. "Per core" means per CPU-second of all Spoor's processes. Bold figures miss their target.

## The peak on twelve machines

| | |
|---|---|
| Machines | 12 of 4 vCPUs for Spoor, 16 of 4 for the store and 3 for the load, on shared hosts and linked by software tunnels, which take some of their CPU |
| Store | TLS, S3's latency and closing of connections, and 1% errors. Its machines were 20 to 60% busy, and Spoor's 60 to 85% |
| A year | 200 GB in 3,700 to 3,800 segments, indexed with `--scale-down 55000`. New files were then indexed at true sizes |
| The peak | 10 hunts a second with bursts of 40, half of them new, while 1 GB and 70 files a second land under 3,752 Sigma rules, beside two scans of 34 GB and a sweep of 10,000 |
| Builds | `eed324f`, [patched](../experiments/router/README.md) so that a sweep shares no request in the year's segments and routers; 0.2.0, on an index of the same shape, where it reads them whole |

```
spoor-lab generate logs --size 200GB --seed 71 --variety 3000 --compression gzip:3 --share I/16
spoor-lab load --servers URL,... CORPUS_OPTIONS --seconds 45 --scans 2 --scan-days 60 --sweeps 1
spoor-lab load --servers URL,... --hunts-per-second 0 --land s3://live --files-per-second 35    # on two machines
```

Three runs each, in turn, of 570 hunts. No hunt was wrong, partial or refused, and no alert was missing.

| Seconds | Target | Now | 0.2.0 | Now, with no scans or sweep; one run |
|---|--:|--:|--:|--:|
| First-time hunts: p50 | 0.25 | **0.39–0.43** | 1.3–2.5 | **0.26** |
| The same: p99 | 1 | **2.6–2.8** | 5.9–12 | **2.0** |
| Nothing found: p50; p99 | | 0.26–0.30; 1.0–1.7 | 1.2–1.9; 5.1–7.1 | 0.19; 0.48 |
| 1 line | | 0.31–0.34; 0.8–1.5 | 1.2–2.1; 5.4–8.1 | 0.24; 0.67 |
| 20 lines | | 0.45–0.48; 1.2–1.7 | 1.3–2.4; 5.3–9.5 | 0.33; 0.69 |
| 1,000 lines | | 1.3–1.5; 2.6–3.6 | 2.6–5.1; 6.0–12 | 0.65; 1.4 |
| 10,000 lines: p50, of 2 to 9 hunts | | 3.1–5.3 | 7.4–9.3 | 2.0 |
| Landing to webhook: p99 | 5 | **10–20** | 19–32 | **5.7** |
| The sweep | 30 | **30–47** | over 40 | |
| Requests when nothing is found, on average | 120 | **126–164** | 3,600 | 105 |

About 100 of those requests go to segments that are seconds old. One hunt in a hundred has 10,000 lines, so those set the p99. The sweep made
445,000 to 526,000 requests, which is about $0.20.

### Failure and overload

One run each. The faults, within 35 s at the full peak: a machine destroyed, one paused for 15 s, one held to 100 Mbit/s with 200 ms of delay, and the leader cut off for 15 s.

| Under faults | Target | Now |
|---|--:|--:|
| 760 hunts: p50, p99 | p99 2 s | 0.43 s, **8.0 s**; first-time ones 4.9 s |
| Wrong, partial, refused | none | none |
| Landing to webhook: p99 | 15 s | **19 s** |
| The sweep | | unfinished after 60 s |

| Hunts a second, for 10 s each, with files landing | 25 | 50 | 100 | 200 |
|---|--:|--:|--:|--:|
| p50, p99, s | 0.33, 1.4 | 0.30, 1.8 | 0.38, 3.8 | 0.48, 9.9 |
| Refusals, each answered at a later try | 0 | 0 | 0 | 47 |

So a machine takes about 4 hunts a second with a p99 under 2 s, and 8 before any is refused. Alerts took up to 28 s in that run.

This design has not been run on more than twelve nodes. The [journal](scale.md) has 0.2.0 on 1,000 machines.

## Beside 698e884

What the fixes for correctness cost, on one machine of 32 vCPUs with S3's latency. Three runs of each commit in turn, with every answer and alert checked; each cell gives all three.

```
spoor-lab bench --size 3GB --seed 20276 --only hunts,traffic --repeats 1 --latency s3
spoor-lab load --servers URL --hunts-per-second 0 --land s3://live --files-per-second 20 --file-size 2MB --seconds 12 --run 276    # one node of 8 cores
```

| | 698e884 | 2b94875 |
|---|--:|--:|
| Indexing, MB/s per core | 74.2, 69.5, 72.3 | 61.2, 63.1, 64.4 |
| The index, in % of the logs | 4.54 | 4.54 |
| First-time hunts by 128 analysts: p50, ms | 71, 74, 72 | 213, 210, 203 |
| The same: p99, ms | 221, 223, 221 | 408, 405, 400 |
| The same: hunts a second | 1,432, 1,447, 1,447 | 545, 533, 558 |
| Landing to webhook: p99, s | 1.82, 2.00, 1.84 | 2.18, 2.03, 2.03 |

A hunt now waits until its [audit record](../docs/access.md#audit-log) has been written and read back, and indexing also hashes every record and validates all text. The ledger keeps about 240 more bytes for each file.
The other figures on this page are from before these fixes.

## A year's requests

16 GB in 3,558 segments and 12 routers, on one node with nothing landing and 30 ms a request, at `cd6c7f2`, by [experiments/router](../experiments/router/README.md).
One run on a busy machine, with no request shared between keys, as at true size.

| | Requests: median, most | Target |
|---|--:|--:|
| An absent address, hash, UUID, key ID or domain, 50 of each | 17–29, 107 | 120 |
| The same in the last week | 3, 3 | |
| 20 lines | 81, 147 | |
| 1,000 lines | 2,813, 2,899 | 3 a line |
| The newest 100 of a common word | 88, 462 | |
| An absent /24 | 3,454, 3,552 | |
| An absent substring; in the last week | 21,670, 22,485; 330 | |
| A sweep of 10,000 absent hashes | 265,000, or $0.11, in 17 s | $0.50, 30 s |
| Of 100,000 | 3.4 million, in 199 s | 300 s |

The merge policy's simulated year, with late data, has 42 lookups at the median and 94 at most.

## Logs read for an absent indicator

Measured on 16 GB and **extrapolated** to 11 PB, in one run; `spoor-lab bench --only false-reads` makes the same table. The target is 10 GB.
The [journal](everyday-terms.md) has all 38 kinds, beside 0.2.0.

| Kind | A year |
|---|--:|
| Address, hash, MAC, host, user, mail or file name, path, URL, SID, ARN, user agent, JA3, `f=word`, `198.51.100.*`, `*ADDRESS*`, `*HASH*` | no block |
| An ID of 8 digits; a host name with its domain; `*UUID*` | 1 to 6 GB |
| Look-alike substrings such as `*g00gle*`, on average | **276 GB** |

## One machine

Spoor `2d49cf9` beside 0.2.0 on 32 vCPUs of an AMD EPYC (Zen 3, no AVX-512), otherwise idle, on a shared host. The logs are 16 GB in 2,000 gzip files
of eight formats, and the store adds 30 ms to each request while searching. Three runs each, in turn: the median, and the worst in brackets.

```
cargo build --release --locked
spoor-lab bench --size 16GB --seed 90210 --repeats 1 --only traffic,scan,sweep,hunts --first-eight    # 0.2.0 needs no --first-eight
```

| Indexing, with merging | Target | Now | 0.2.0 |
|---|--:|--:|--:|
| MB/s per core | 118: 1.1 times 0.2.0's | **74 (74): 0.69 times** | 107 (105) |
| Index, % of the logs | 4, with routers | **4.05 (4.05)** | 2.90 (2.90) |
| Written to the store, % of the logs | | 9.2 (9.2) | 6.3 (6.3) |
| Segments | | 2 (4) | 1 (1) |
| All searchable after, s | | 6.9 (7.3) | 5.0 (5.0) |
| Peak memory, GB | | 2.7 (2.8) | 2.3 (2.4) |

So few segments get no [router](../docs/internals/routers.md), which would add to the index.

A cold hunt is the first search of a new node. Each row asks for the same indicator in every run.

| Cold hunt for an IPv4 address | | Wait, ms | CPU, ms | Requests | MB read |
|---|---|--:|--:|--:|--:|
| Nothing found | Now | 33 (35) | 2.9 (3.4) | 3 (5) | 0.017 (0.021) |
| | 0.2.0 | 34 (34) | 3.0 (4.0) | 2 (2) | 0.011 (0.011) |
| 20 lines | Now | 112 (114) | 19 (20) | 42 (44) | 1.0 (1.0) |
| | 0.2.0 | 113 (117) | 29 (29) | 59 (59) | 0.83 (0.83) |
| 1,000 lines | Now | 359 (374) | 768 (801) | 1,263 (1,265) | 64 (64) |
| | 0.2.0 | 390 (452) | 1,119 (1,400) | 2,050 (2,080) | 48 (48) |
| 10,000 lines | Now | 775 (785) | 5,553 (5,633) | 6,634 (6,645) | 487 (488) |
| | 0.2.0 | 735 (1,053) | 8,505 (9,619) | 12,229 (12,653) | 451 (466) |
| The newest 1,000 of 100,000 | Now | 289 (308) | 411 (469) | 85 (86) | 45 (45) |
| | 0.2.0 | 391 (422) | 830 (972) | 227 (246) | 71 (80) |

| Other cold hunts: wait, ms | Now | 0.2.0 |
|---|--:|--:|
| 20 lines: IPv6, hash, UUID, key ID, domain, substring | 113–129 (157) | 112–121 (123) |
| Nothing found: IPv6, hash, key ID | 34–35 (35) | 33–34 (34) |
| The same: domain | 46 (48) | 33 (33) |
| The same: UUID | 110 (117) | 34 (34) |
| The same: substring | 78 (82) | 67 (68) |

The generator plants each UUID again with one more digit, and a block that holds such a token is read, since long hex is also indexed by its first 12 digits.
Of 1,500 random UUIDs, none read a block in 4 GB. A node's first empty answer for a name with a hyphen or a `*` also compiles the patterns for hints.

| 128 analysts, for 4 s | Hunts a second per core: now | 0.2.0 | p99, ms: now | 0.2.0 |
|---|--:|--:|--:|--:|
| 87% repeats | 568 (516) | 532 (491) | 137 (139) | 119 (120) |
| No repeats | 158 (148) | 164 (149) | 145 (157) | 139 (153) |

| Scans and sweeps | MB/s per core: now | 0.2.0 | Seconds: now | 0.2.0 |
|---|--:|--:|--:|--:|
| A regular expression | 658 (658) | 783 (564) | 1.12 (1.16) | 1.09 (1.32) |
| `count by` | 472 (461) | 536 (507) | 1.46 (1.47) | 1.38 (1.52) |
| `histogram 1h`, per MB read: 23% of the logs, and 31% in 0.2.0 | 366 (354) | 358 (352) | 0.59 (0.65) | 0.77 (0.80) |
| `stats` with `distinct` and `sum` | 393 (379) | 427 (425) | 1.73 (1.83) | 1.72 (1.75) |
| `10.0.0.0/8 \| count` | 533 (488) | 574 (446) | 1.48 (1.71) | 1.26 (1.47) |
| A sweep of 10,000 indicators | | | 0.86 (0.87) | 0.73 (0.96) |
| Of 100,000 | | | 1.89 (2.01) | 1.52 (2.63) |

## Peers

Quickwit 0.9.0 beside Spoor `115e2eb`, in one run of [`spoor-lab compare`](../docs/internals/lab.md#compare) on 16 GB, with every answer checked. Other work kept
the machine's 32 vCPUs at a load of 20 to 65, unevenly, so the ratios are rough and the rates are low. Traffic is 9 s on four cores, with p99 under 1 s.

```
spoor-lab compare --size 16GB --seed 20270105 --variety 2000 --quickwit ./quickwit --only traffic
```

| | Spoor | Quickwit | With a local copy of its index | Against the better; the target |
|---|--:|--:|--:|--:|
| Indexing, MB per CPU-second | 92 | 11 | | 8×; 3× |
| Stored, % of uncompressed; Quickwit's includes a copy | **4.1** | 26 | | |
| Hunts a second on each core, 75% repeats | 221 | 69 | 81 | 2.7×; 2× |
| First-time hunts a second on each core | 104 | 53 | 121 | **0.86×**; 2× |
| The same per CPU-second used | 178 | 89 | 155 | **1.15×**; 2× |

ClickHouse, VictoriaLogs and DuckDB were measured [only beside 0.2.0](peers.md#020-beside-all-the-peers). VictoriaLogs then indexed 57 MB per
CPU-second, so Spoor is probably short of 3× that.

## Extrapolated to 11 PB

From [one slice of a router](router.md#at-true-size) built at that density, and from segments of 4, 16 and 46 GB.

| | Estimate |
|---|---|
| Index with routers, in segments of 3 TB | About 3.9% of the logs, of which routers are 0.4. A segment of 46 GB measured 3.84% without one |
| Segments probed in vain; blocks read in vain for a shared hash | 4; 1.4 to 2.9 a hunt |
| Routers' upkeep a day | 8,500 core-seconds, 1.8 TB read and 0.5 TB written |
| The catalog's snapshot; a node's memory for it | 20 MB; 45 MB |
| A hunt that finds nothing in ten years | About 150 requests |

## On the way to 0.4.0

### What it cost

One node indexes 4 GB in 500 gzip files, and answers hunts at 30 ms a request. Each cell is the median of [three runs](cost-of-format-5.md#at-71061b1a), taken in turn on 32 vCPUs. Fixes after `71061b1a` are not in them.

```
spoor-lab bench --size 4GB --seed 58213 --only traffic
```

| | 0.4.0-dev | `71061b1a` |
|---|--:|--:|
| Stored, % of the logs | 4.44 | 7.14 |
| Indexing, MB per CPU-second | 64.6 | 56.2 |
| Peak memory while indexing, MB | 1,367 | 1,474 |
| First-time hunts a second, by 128 analysts | 797 | 806 |
| Their p50 and p99, ms | 152, 286 | 147, 294 |

### The command line and the page

Measured on 0.3.0, with the year above, by [experiments/clients](../experiments/clients/README.md). Each cell is the median of three to nine hunts for an address, in one run that ended at a load of 12.

| Lines found | API, ms | Command line | The page shows the newest 200 | And their total |
|--:|--:|--:|--:|--:|
| 0 | 236 | 222 | 291 | 291 |
| 20 | 361 | 411 | 428 | 428 |
| 1,000 | 630 | 515 | 1,227 | 2,244 |
| 10,000 | 1,442 | 1,506 | 738 | 1,343 |

The newest 200 of 1,000 lines take the node longer than all of them do, and the page starts counting only after they have come.

### ClickHouse

ClickHouse 26.12 (chdb) beside 0.4.0-dev, on 8 GB with 30 ms a request. Each hunt is the first of a new process, for an address, newest first; Spoor's is audited.
A cell is the median of three, and ClickHouse's is the better of two configurations. The load fell from 204 to 107 during the run, and Spoor went first.

```
spoor-lab compare --size 8GB --seed 20270108 --variety 2000 --clickhouse venv/bin/python --only hunts --repeats 3
```

| Lines found | Wait, ms: Spoor | ClickHouse | Ratio; target | CPU, ms: Spoor | ClickHouse | MB read: Spoor | ClickHouse |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 105 | 86 | 1.2 | 5.5 | 24 | 0.013 | 18 |
| 20 | 191 | 399 | 0.48; 0.5 | 22 | 132 | 1.2 | 30 |
| 1,000 | 620 | 892 | 0.70; 0.5 | 805 | 1,282 | 56 | 946 |

Do not count the target for 20 lines as met. At a load of about 14, the ratios of 0.3.0 were 1.3, 0.52 and 0.97.

| One run | 0.4.0-dev | 0.3.0 | ClickHouse |
|---|--:|--:|--:|
| Indexing, MB per CPU-second | 77 | 105–108 | 28 |
| Stored, % of the logs; ClickHouse's includes a copy | 4.3 | 4.3–4.5 | 26.5 |
| The load | 202 | 26 | 26 |

The load raises CPU times too, so this does not tell whether indexing has become slower.

## On the way to 0.5.0

### Beside 0.4.0

Five such nodes on one idle machine take their share of the files, and all of the searches. The builds ran in turn, with 2,040 hunts a run and every answer right.

```
spoor-lab peak year --size 16GB --seed 3305 --nodes 5 --node-cores 0-19 --store-cores 20-27 --rules SIGMA --seconds 160
```

| Seconds | 0.4.0 | `1273847e` | Target |
|---|--:|--:|--:|
| All hunts: p50 | 0.37, 0.36, 0.36 | 0.18, 0.18, 0.17 | 0.18 |
| The same: p99 | 2.27, 1.87, 2.31 | 0.73, 0.79, 0.78 | 0.7 |
| 10,000 lines: p50 | 2.8, 2.2, 2.5 | 0.86, 0.86, 0.87 | 1.0 |
| Their CPU, ms a line | 0.59, 0.54, 0.59 | 0.44, 0.43, 0.42 | 0.35 |
| Requests when nothing is found | 77, 73, 73 | 10, 10, 9 | 20 |
| Landing to delivered alert: p99 | 19.7, 15.2, 10.5 | 5.7, 3.7, 4.1 | 4 |
| A scan; a sweep: p50 | 3.0–4.1; 6.4–7.9 | 3.0–3.5; 7.5–7.8 | |
| Indexing 2 GB under the rules, MB per CPU-second | 51, 52, 51 | 51, 51, 49 | 64 |
| That index, % of the logs | 8.2 | 8.7 | |

The draw favoured the new build's p99: its runs had 15 to 18 hunts of 10,000 lines, and 0.4.0's had 20 to 24.

## Before 0.5.0

Five nodes of four cores on one idle machine take their share of the files, and all of the searches. Each run has 2,040 hunts. Every answer was right, and no alert was missing.

```
spoor-lab peak year --size 16GB --seed 3401 --nodes 5 --node-cores 0-19 --store-cores 20-27 --rules SIGMA --seconds 160
```

`74140635`, which was [never released](unreleased-work.md), and `a139b57e` ran in turn, with the same hunts. In their first runs the host took some of the processors, and the store was late.
0.4.0's runs are of [another day and seed](#beside-040).

| Seconds | 0.4.0 | `74140635` | `a139b57e` | Target |
|---|--:|--:|--:|--:|
| All hunts: p50 | 0.37, 0.36, 0.36 | 0.19, 0.19, 0.19 | 0.19, 0.18, 0.18 | 0.18 |
| The same: p99 | 2.27, 1.87, 2.31 | 1.41, 0.94, 0.95 | 0.80, 0.61, 0.67 | 0.7 |
| 10,000 lines of an IPv4 address: p50 of four or five. For 0.4.0, of all kinds | 2.8, 2.2, 2.5 | 1.9, 1.6, 1.9 | 0.98, 0.73, 0.78 | 1.0 |
| Their CPU, ms a line | 0.59, 0.54, 0.59 | 0.55, 0.54, 0.45 | 0.48, 0.45, 0.42 | 0.35 |
| Requests when nothing is found | 77, 73, 73 | 21, 22, 20 | 7, 6, 6 | 20 |
| Landing to delivered alert: p99 | 19.7, 15.2, 10.5 | 5.1, 5.0, 3.6 | 4.5, 5.3, 4.1 | 4 |
| A scan: p50 | 3.0–4.1 | 3.4, 3.2, 2.8 | 4.7, 3.7, 3.2 | |
| A sweep: p50 | 6.4–7.9 | 8.3, 6.5, 6.1 | 12.5, 9.9, 7.5 | |

Scans and sweeps are slower, since they yield their cores to hunts and indexing. At `1273847e`, indexing under all Sigma rules ran at 49 to 51 MB a CPU-second, as 0.4.0's does, against a target of 64. That index of 2 GB was 8.7% of its logs.
