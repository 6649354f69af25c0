# Comparing with peers fairly

The current table is in [docs/performance.md](../docs/performance.md#peers), and 0.2.0's wider one is [below](#020-beside-all-the-peers). This is how they were made, and what it taught.

## The problem

Our targets were ratios against an earlier measurement of each peer in a documented configuration: for a cold 20-hit
hunt 254 ms, 131 MB and 0.35 CPU-s, and 16 requests for nothing found. Spoor meets all four against those figures.
But a peer's user who cared about hunts would tune for them, so we tuned the peers too, and the margins shrank.

## Tuning the peers

All on 16 GB, cold, 20 hits, 30 ms a request, median of five, from the run in the table. Spoor: 119 ms, 2.7 MB, 60 ms of CPU.

| Configuration | Stored | Wait, ms | MB | CPU, ms |
|---|--:|--:|--:|--:|
| Quickwit, 1 MB blocks, newest first | 25.9% | 212 | 175 | 337 |
| Quickwit, 1 MB blocks, unsorted | | 155 | 3.8 | 75 |
| Quickwit, 64 KB blocks at zstd 3, newest first | 30.4% | 293 | 174 | 361 |
| Quickwit, 64 KB blocks, unsorted | | 154 | 3.1 | 60 |
| ClickHouse, 8,192-row granules, newest first | 25.1% | 454 | 104 | 169 |
| ClickHouse, 512-row granules, newest first | 25.5% | 450 | 21 | 108 |
| ClickHouse, 512-row granules, unsorted, index read with the data | | 293 | 198 | 282 |

- **Nearly all of Quickwit's bytes are the sort.** It loads each split's whole time column. A client that sorts 20 lines itself brings it level with Spoor at this size. That trick fails once there are more hits than one page.
- Quickwit gets a one-hour commit time and an 8 GB heap, so it writes five final splits and never merges. Five indexers run at once, each with a copy of the file metastore, and their lists of splits are joined.
- ClickHouse's `use_skip_indexes_on_data_read` is a trade. In a trial with one part, turning it off (with its Bloom filter, for the absent address) cut an absent hunt from 19 requests to 2, and a 20-hit hunt from 137 to 77 ms of CPU, but raised that wait from 286 to 368 ms. The sorted hunts turn it off and the unsorted leave it on.
- ClickHouse's requests for nothing found are two per part, and its merges ended at one part in one run and two in the other. Against one part, "a quarter" cannot be had.
- Granules of 512 rows cost ClickHouse 0.4 points of space and saved four fifths of its bytes.

## The first two runs

Both were on the same corpus and a shared machine. Between them Spoor learned to remember answered hunts, and its
index format changed.

| | First (`3101c06`, load 11 to 250) | Second (`955d0bd`, load 24 to 75) |
|---|--:|--:|
| Indexing, MB per CPU-s: Spoor, VictoriaLogs | 153, 62 | 145, 57 |
| Cold wait, ms: Spoor, best sorted peer | 117, 201 | 119, 212 |
| Cold CPU, ms: Spoor, best sorted peer, best unsorted | 56, 88, 47 | 60, 108, 60 |
| Nothing found, requests: Spoor, ClickHouse | 3, 2 | 2, 4 |
| Hunts a second per core: Spoor, Quickwit, Quickwit with local splits | 116, 142, 339 | 228, 155, 342 |
| Hunts per CPU-second at those steps | 121, 174, 547 | 319, 220, 426 |
| Scan, MB per CPU-s: Spoor, ClickHouse, DuckDB for an address | 804, 621, 398 | 662, 631, 397 |

Other jobs could use the four pinned cores, so the rates per core are low for everyone, and unevenly: Quickwit with
1 MB blocks did 142 in the first run and 58 in the second. The figure per CPU-second is steadier.

Against the best peer, only the stored size meets its target. The second run gives indexing 2.6 times (target 3),
a wait of 0.56 (a half), bytes of an eighth (a twentieth), CPU of 0.56 (a quarter), requests of a half (a quarter),
traffic of 1.5 times, or 0.67 against local splits (2), and a scan 1.7 times DuckDB's best, or 2.1 times on the same
expression (2).

In the first run a hunt under traffic cost Spoor 8 ms of CPU for 7 hits on average. We take that to be the block
of about 1 MiB that it inflates for each hit, where Quickwit decodes 64 KB; we did not profile it here. That is the
price of reading the user's gzip files in place, and what the 2.7% buys.

## Making the measurement sound

The two runs above had four flaws, which all changed the method.

| Flaw | Considered | Chosen |
|---|---|---|
| Requests came from a fixed popularity for a fixed time, so a faster contender met more repeats and became faster still. The share was only calculated | A fixed number of requests: VictoriaLogs would need hours. A new end time on each request: it defeats only caches of whole answers | Each request is new with a chance of a quarter, or else copies an earlier one. Any stretch has the same share; we measured 70 to 77%. A second table has no repeats |
| The figure was the best of six 5 s steps, so also the luckiest | Three runs of every step: too long | Trials of 1 to 4 s pick the number of analysts, and a separate run gives the figure and its thirds |
| A start was free, so any work moved there vanished | Adding it to the hunt: it would mostly measure ClickHouse's Python and Quickwit's joining its cluster | A table of starts and of idling beside the hunts, with no gap between a start and its hunt |
| A hunt counted only reads, and ended 20 ms after its answer | | Requests of every kind, and 100 ms |

The table of starts showed a cost that no peer has: in its first 3 s of idling Spoor 0.1.0 made 11 store requests a
second. It also showed that ClickHouse's cold hunt rests on 86 requests and 4 to 7 MB at start-up, at 2 GB.

### We had weakened two peers without knowing

These trials were on 2 GB and a busy machine (load 30 to 95), with 30 ms a request.

- **ClickHouse's reading ahead starves hunts under traffic.** With 24 analysts on four cores and 512-row granules, some first-time hunts waited over 5 s, and it did 22 to 23 per CPU-second. With `remote_filesystem_read_prefetch = 0` the worst wait was 0.6 s and it did 49 (34 to 40 in later runs). A lone cold hunt then took 553 ms for 309, so the other configuration and the unsorted hunts still read ahead. We first blamed our Python server's connections and then S3 timeouts; changing either did nothing.
- **Its best number of threads depends on the hunt.** Sorted, with 8,192-row granules, 32 threads read 24 MB where 8 read 66. Unsorted, 32 took 502 ms where 8 took 161. From its local cache one thread did 99 hunts per CPU-second and 8 did 79, but from the store one thread put p99 at a second with only four analysts.
- **Quickwit searches 100 splits at a time by default.** With five splits that is 20 hunts in flight, too few to fill four cores while the store answers. It now gets 2,000. This we read from its defaults, and did not measure apart.
- **Its refusals ended its steps.** Its file metastore sheds load above 100 calls, and all our analysts began at the same instant. They now join one by one, and a refused hunt is asked again.

Only the small-block configurations now face traffic. With repeats, in hunts per CPU-second, small against usual:
Quickwit 286 and 124, or 474 and 131 with local splits; ClickHouse 38 and 23, or 95 and 39 with its caches.

## The third run

With that method, on a new seed and a nearly idle machine, at `85c3e25`. Between the second run and this one came
[sections](sections.md), [small hunts in the node](small-hunts.md) and [quicker indexing](indexing-speed.md).

| Spoor against the best peer | Target | Second run | Third |
|---|--:|--:|--:|
| Indexing | 3×, and 200 MB/s | 2.6×, 145 | 3.3×, **185** |
| Stored | 3% | 2.7% | 2.995% |
| Cold hunt: wait, bytes, CPU | 1/2, 1/20, 1/4 | 0.56, 1/8, 0.56 | 0.48, 1/22, 0.15 |
| Nothing found: requests | 1/4 | 0.5 | 0.15 |
| Traffic; against Quickwit's local copy | 2× | 1.5×; 0.67× | 2.9×; **1.4×** |
| Scan: against DuckDB's best; ClickHouse's own copy | 2× | 1.7×; 1.05× | 2.6×; **1.5×** |

The traffic figures of the two runs are not comparable, since the sequence of requests and the peers' settings changed.

**Two of the gains are partly the peer's.** Spoor makes two requests for nothing found, as before. ClickHouse's merges ended at ten parts this
time, so it made 20 where it had made 4, and its cold hunt took 143 ms of CPU where it had taken 108. Against the earlier 108 Spoor's is a fifth, which still meets the target.

**Wait, bytes and size are met by less than the spread between corpora.** Another seed's hunts for a hash read 1.09 MB, and Spoor's wait on a busy machine was 107 to 114 ms.

**What is left against Quickwit's local copy is requests.** It makes none; Spoor makes 8.8 a hunt, most of them to see that a remembered line's file is
unchanged. A leaner client [gained a fifth](small-hunts.md#requests), which would not have been enough. That copy is 31% of the logs, or 3 PB of disk for a year.

Earlier the same day, with the machine's load near 90, the three did 215, 78 and 134 a core: the ratios held (2.8 and 1.6) while the figures fell to a third.

## Wrong guesses

- **"Raw lines are enough for the peers."** The first trial ended on a wrong answer: 18 lines for 20, from both ClickHouse and VictoriaLogs. The address followed a JSON `\n`, whose `n` joined the token. That hid 282 of 10,500 planted addresses, and Quickwit's pattern has the same flaw. The peers now get that escape as a space, free of charge.
- **"DuckDB is the scan to beat."** ClickHouse scanning its own zstd copy is twice as fast on the same expression, and about level with Spoor.
- **"Ready means ready."** Quickwit answers `readyz` before its searcher has joined.

## Limits

- 16 GB is one to ten pieces for all but VictoriaLogs. Quickwit's costs are per split, so this size probably flatters it; we did not measure a larger one.
- The store's delay is fixed and it has no bandwidth limit, which flatters hunts that read 174 MB.
- VictoriaLogs has no object storage, so it read from the page cache. Its version is the newest whose source we had, from July 2025, and a year in 16 GB gives it 365 small partitions.
- Quickwit was built in release mode with jemalloc, as its releases are, but without the connectors that we do not use.
- ClickHouse ran inside Python, behind a small HTTP server whose CPU time counts as its own.
- Only IPv4 addresses, hashes and key IDs were hunted: in these configurations no peer matches IPv6 across spellings, or substrings, from its index.

## 0.2.0 beside all the peers

Quickwit 0.9.0, ClickHouse 26.12 (chdb), VictoriaLogs 1.26.0 and DuckDB 2.0.1 beside Spoor `85c3e25`, in one run of
[`spoor-lab compare`](../docs/internals/lab.md#compare) with every answer checked. The corpus is 16 GB, 39.5 million records. The machine is 32 vCPUs of an
AMD EPYC (Zen 5), with little else on it. The store speaks plain HTTP.

```
spoor-lab compare --size 16GB --seed 20270106 --variety 2000 \
    --quickwit ./quickwit --victoria-logs ./victoria-logs --clickhouse venv/bin/python --duckdb venv/bin/python
```

Quickwit and ClickHouse ran in two configurations each, and each cell holds the better. Cold hunts are for an IPv4
address, with 30 ms added to each store request: the median of five, and the worst in brackets. Traffic is 9 s on four cores, with
the lowest third in brackets. The last column compares Spoor with the best peer of the row.

| | Spoor | Quickwit | ClickHouse | VictoriaLogs | Target | Result |
|---|--:|--:|--:|--:|--:|---|
| Indexing, MB per CPU-second | 185 | 16 | 33 | 57 | 200, and 3× | 3.3×, **but not 200** |
| Stored, % of uncompressed | 2.995 | 26.1 | 26.4 | 15.2 | 3 | met, barely |
| Cold hunt, 20 hits newest first: wait, ms | 106 (108) | 219 (348) | 236 (286) | 829 (836) | 1/2 | 0.48 |
| The same: MB read | 0.87 (1.0) | 169 (169) | 19.4 (20.4) | local disk | 1/20 | 1/22 |
| The same: CPU, ms | 22 (23) | 311 (329) | 143 (153) | 20,400 (21,000) | 1/4 | 0.15 |
| The same hits unsorted: ms, MB, CPU ms | as above | 147, 3.1, 51 | 257, 205, 395 | | | **0.72, 0.28, 0.43** |
| Cold hunt, nothing found: requests | 2 (2) | 13 (14) | 20 (20) | local disk | 1/4 | 0.15 |
| Hunts a second per core, 75% repeats, p99 under 1 s | 576 (574) | 199 (164) | 12 (11) | too slow | 2× | 2.9× |
| The same, the peers having a local copy of their index | | 418 (412) | 120 (117) | | 2× | **1.4×** |
| First-time hunts a second per core | 292 (260) | 111 (107) | 23 (22) | too slow | | 2.6× |
| The same, against a local copy | | 315 (284) | 101 (97) | | | **0.93×** |
| Regular expression scan, MB per CPU-second | 1,070 | cannot | 703 | 50 | 2× | **1.5×**; 3.2× DuckDB |
| Before the cold hunt, starting: CPU ms, requests | 73, 46 | 140, 0 | 3,630, 166 | 1,070, 0 | | |
| Then idle, a second: CPU ms, requests | 22, 11 | 1, 0 | 23, 0 | 18, 0 | | |

DuckDB scans the gzip files at 337 MB per CPU-second for that expression, and at 417 for a plain address. ClickHouse scans its own zstd copy.

- The peers' stored size includes a copy of the logs, and so does their local copy of the index. Spoor needs none, but needs the gzip files, which are 12.7%.
- Spoor's indexing includes inflating, parsing and merging. The peers got inflated lines with their times, and index only whole tokens: no fields, phrases or substrings. All indexed at once.
- ClickHouse makes two requests for each part, and had ten. Its merges can end at one or two, and against those Spoor's 2 is not a quarter.
- Spoor and Quickwit remember results, and parts of the index, in memory by default. Spoor's idle requests look for new log files.

## With routers and everyday terms

Only Quickwit was run again ([figures](earlier-figures.md#peers)), and the run is poor: a build and the test suite started beside it, so
Spoor's first-time traffic met a load of 65 and Quickwit's cached one 42. Every rate is about a third of the table above.

The aim was twice the first-time hunts of a peer with a local copy. We got 0.86× by wall time and 1.15× by CPU, from 0.93×. At 16 GB there are four
segments, so a router saves nothing here: it removes requests that grow with the year. What remains is 11 requests a hunt through HTTP, and
inflating the blocks that hold the lines, against a peer that makes none. A local copy of the index was not built.
