# The CPU of a hunted line, from the request to the socket

**Problem.** Hunts of 10,000 lines set the p99. A line took 0.42 ms of CPU on two idle nodes, against a target of 0.35 and a calculated floor of 0.22.
On ten nodes whose connections had closed, one such hunt opened 5,128 and took 0.73 ms a line.

**A line now takes about 15% less on open connections, and a mix of hunts 17 to 41% less. The floor is not near.** † is calculated.

All figures are of a Zen 5 with 32 shared processors at a load of 20 to 240, so waits say little. It has no counters of instructions.
Builds have link-time optimisation. The index is of 32 GB in a year's shape, the store has TLS, S3's latency and 1% errors, and every answer was checked.

## Where it went

`perf record -e cpu-clock` around `spoor-lab peak --nodes 2 --idle --kinds ipv4 --hunts 10000:5`, grouped by symbol. The two builds ran side by side, once.
The second has all changes but the last two below, and the `unsafe` loop of the inflater, which is some 4 µs quicker than the one that was kept. A line takes 1.49 requests here, and about 2.35 in a true year.

| µs a line | ce2e73fa | After | Limit† | Counted as |
|---|--:|--:|--:|---|
| Inflating, with its tables and window | 115 | 103 | 100 | libdeflate on the same bytes |
| zstd, for windows and rows | 15 | 14 | 9 | Only the window that is needed |
| Looking for escapes | 19 | 11 | 4 | 16 instructions for 64 bytes |
| Looking for the address, finding records, checksum, parsing | 41 | 40 | 20 | Five passes and one record |
| Kernel | 55 | 52 | 40 | A send, a receive and a wake-up for each request |
| TLS records and signing | 16 | 15 | 7 | The ciphers and hashes alone |
| Handshakes | 17 | 9 | 5 | One for 100 requests |
| Allocating and copying | 42 | 40 | 8 | One copy of each body |
| Futures, timers, the store's client, and symbols of no group | 65 | 50 | 15 | A guess |
| The index's and the search's own code | 11 | 9 | 9 | |
| The node's other threads: relaying, merging, and idle chores | 39 | 38 | 15 | Without the chores |
| All | 434 | 380 | 232 | |

With 1,000 lines, which take 2.75 requests each, a line makes 275 allocations. They cost about 180 ns each, which we take for a cache miss.

## Old and new

Started together, three times, with `--hunts 10000:5,1000:12`. The lab's count includes idle chores.

| CPU µs a line | ce2e73fa | Now |
|---|--:|--:|
| 10,000 lines | 380, 387, 413 | 314, 348, 346 |
| 1,000 lines | 554, 545, 571 | 505, 489, 447 |

Hunts in a row find their connections open, which hides the largest cost. So two nodes also got the share of small hunts that two of twelve do, and a hunt of 1,000 lines
about every 8 s (`spoor-lab load --hunts-per-second 1.7 --burst 7 --mix 0:40,1:20,20:35,1000:7 --new-share 1`, 45 s, side by side).

| Three runs | CPU-seconds | New connections | 1,000 lines: p50, ms | 20 lines: p50, ms |
|---|--:|--:|--:|--:|
| ce2e73fa | 8.8, 12.5, 12.9 | 4,440, 8,013, 7,961 | 886, 1,725, 1,328 | 222, 263, 238 |
| Now, but with a pool for each thread and bucket | 7.7, 10.5, 9.6 | 3,743, 6,777, 6,908 | 626, 891, 752 | 234, 239, 225 |
| **Now** | 7.3, 9.3, 7.6 | 2,354, 3,822, 2,799 | 584, 783, 501 | 217, 239, 237 |

The new build also has other changes to hunts that were made meanwhile. Only the last two rows differ by one switch.

## Each change by itself

Single runs differ by a tenth. So where a change touches requests, the figure is the hunt threads' time outside the vector loops, divided by their time inside them,
which the change does not touch. It is from three rounds of 25 hunts of 1,000 lines, with [one switch](../experiments/line-cost/README.md) off. With all on it was 2.95, 2.83 and 2.84.

| Change | Without it | Gain |
|---|---|---|
| **A node's hunts share idle connections**, over threads, lanes and buckets | Above | 37 to 59% of the handshakes, and 5 to 20% of the mix's CPU |
| A ranged GET writes its head itself, and makes no map of the reply's | 3.26, 3.05, 3.23 | 7% of a line |
| A slice takes in all replies before it sifts, and yields after 512 KiB, not after each block | 2.99, 3.03, 2.97 | 3% |
| Escapes are looked up in two banks of tables, by whole bytes under AVX-512 | 19 µs against 11, one profile | 2%. Only this processor was timed |
| Matches are copied in pieces of 64 bytes, not 128, with fewer checks | Below | 5 to 7% of inflating |
| A lone extent is read without a set of futures | 3.05, 3.07, 2.91 | 3% |
| A chain of certificates is verified once a minute | 83 and 64 ms of RSA against 8 and 7, in a cold hunt of 10,000 lines | A quarter of a handshake's cryptography. Lost in the mix's noise |

One buffer for each thread to inflate into, in place of one for each slice, was not timed apart.

### Connections

A handshake costs about 0.55 ms†, by the profile, and S3 closes a connection after a few idle seconds. Each thread had a pool for each bucket. So small hunts' threads replaced up to 384 connections a node
every 5 s, while a large hunt, on other threads, opened as many again.

One pool for all threads would leave a socket with the runtime that opened it, and a small hunt's reply would wait for a large hunt's thread to notice it. So only idle connections are shared,
and one that changes threads is registered anew, for three system calls. Waiting requests and handshakes stay with their thread. The longest idle goes first, so that small hunts keep the others open.
Large hunts leave 48 for small ones.

We had meant to open fewer. But a thread's 500 requests take 500 × 35 ms ÷ *n* + *n* × 0.55 ms† on *n* connections, which is least at 180, more than it opens.

## The inflater is no longer the way

The first 190 KB of generated files, in µs, three rounds: ours 108 to 110, libdeflate 107 to 116, ISA-L 135 to 147, zlib-rs 206 to 218.
A section takes 10,100 steps. Of those 45% have no match, and 6.5% one of over 64 bytes.

| 538 generated sections, and 118 real ones | Time against ce2e73fa's |
|---|--:|
| Pieces of 128, 64 and 32 bytes, with no checks, in `unsafe` (a coarser measurement) | 0.93, 0.88, 0.99; 0.94, 0.90, 0.95 |
| 64, in `unsafe` | 0.91; 0.93 |
| 64, checked, with long matches outside the loop | 0.98; 1.01 |
| **The same with long matches inside** | 0.95; 0.93 |
| That with three lanes; with six | 1.05, 0.93; 1.02, 1.00 |
| That with four fewer instructions for each step of a lane | 0.95; 0.94 |
| That with one test for all four lanes | 1.60; 1.57. The compiler turned the look-ups into gathers |

We had expected a quarter from fewer instructions. But the lanes wait for four loads in a row, and the writer for its own recent stores.

## What lost, and what is left

- **Huge pages** changed nothing: 406, 425 and 399 µs against 397, 427 and 412.
- **A cache before the allocator**, which gives a thread the block that it freed last, cut the allocator's time from 33 µs to 19. The ratio above was 2.83, 2.82 and 2.84, so the misses mostly moved. It is `unsafe`, and was left out.
- **Two thirds of what is inflated lies before the section.** Only more entries or sections shorten that, and [both cost index](line-bytes.md).
- **A true segment's layout** takes [63 µs](index-at-size.md) to decode, with an allocation for each part. That is 22 µs† for each of 10,000 lines, which no scaled-down index shows.
- The floor of 220 µs assumed 70 for inflating, which no decoder reaches here. With the limits above and a true year's requests it is about 280†.

## A second look

At 7098a68c, on 12 GB in a year's shape and two nodes, at a load of 30 to 100. **The targets for a line, for the default mix, for scans and for indexing all stay missed.**

| % of the nodes' CPU, with callees | A hunt of 1,000 lines | Small hunts | A scan, by TLS |
|---|--:|--:|--:|
| Inflating, with the window and the checksum | 25 | 6 | 53 |
| Framing, the prefilter and matching | 7 | 2 | 26 |
| Of that, looking for escapes | 2 | Under 1 | 13 |
| The store's client, with TLS and the kernel | 23 | 20 | 12 |
| The node's other threads: relaying, the audit, chores and waking up | 14 | 44 | 4 |
| Allocating and copying, wherever they are called | 13 | 10 | 6 |

No caller of the allocator has over 0.6%. A hunt of 1,000 lines makes 2.65 requests a line and one of 10,000 makes 1.1, from which a request costs about 170 µs†, with its share of the index's work, and the rest of a line 200†.

| Change | Without it | With it |
|---|--:|--:|
| 64 windows are sifted for escapes with no branch, and only then looked at. MB/s of a scan for a regular expression, in memory | 1,460, 1,342, 1,302 | 1,539, 1,419, 1,350 |
| And a block that is all ASCII is not validated as UTF-8 | The last | 1,571, 1,444, 1,403 |
| Both, for an address | 1,570, 1,304, 1,221 | 1,729, 1,411, 1,328 |
| A layout is decoded in one loop, into vectors of the right size. µs for 533 objects, the best of 300 | 57, 58 | 27, 28 |
| *Lost:* reading the lanes' tables back into the cache before each round. MB/s of opening blocks | 1,705, 1,837, 2,248 | 1,732, 1,838, 2,215 |

The rates are of `examples/scan.rs` on 505 MB. Builds that ran in turn differed by a quarter, with whatever shared their core. So all ran at once on *one* processor and counted their own thread's time, which agrees to 2%.
The first two rows are 8% of a scan in memory, and about 2%† of a line. Only AVX-512 was timed: elsewhere a window with a sign is now looked up twice. The layout is 30 µs† of each probe in a true year, or 4%† of a hunt of 1,000 lines.

- **The lanes** take about 41 cycles† for a step of all four, of which 33† are one chain of four loads. We took the samples after those loads for misses of the cache, and were wrong.
- **Twice ClickHouse's scan** would be about 1,400 MB/s where it does 700. Opening gzip blocks alone does 2,500 on such a core, and a scan in memory now 1,950. A node adds a third for the store and its workers, so that is the floor, with nothing to spare.
- **A flag for blocks without escapes** would now save at most 6%† of a scan, for a change of the format. Not built.
- **Tables of a layout that can be decoded apart** would save most of the remaining 27 µs, also for a change of the format. Sending the segment's record to the node that probes it takes 18 more.
- **The default mix** gave 10.0 hunts for each CPU-second on five idle nodes, against a target of 15. Its hunts of 0, 1, 20, 1,000 and 10,000 lines took 14, 21, 47, 769 and 4,251 ms, so the last two are three quarters of it.
- **Indexing** under all Sigma rules has no function over 6%, and [optimising by profile](indexing-speed.md) had gained 3%. It was left alone.
