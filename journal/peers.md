# Comparing with peers fairly

The table is in [docs/performance.md](../docs/performance.md#peers). This is how it was made, and what it taught.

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
