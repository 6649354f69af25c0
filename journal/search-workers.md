# Search workers: a process per query, or reused

**Problem.** A cold hunt is three dependent store round trips, 90 ms at 30 ms each, and the target is 127 ms with
0.09 CPU-s. Whatever a worker process costs comes out of the other 37 ms.

All figures are from the generated 16 GB corpus on the stand-in store, on a 32-core machine that other work kept at a
load of 20 to 100. Waits are therefore pessimistic. The variants in one table ran interleaved.

## Reuse

A hunt with 20 hits, one segment, 30 ms per request, 20 runs each, timed in the node:

| Workers | Wait, median (range) | Workers' CPU |
|---|---|---|
| New for the query, each started when needed | 126 ms (111-156) | 53 ms |
| New for the query, the readers started while the probe waits | 118 ms (107-147) | not comparable: the spares' start-up was not yet counted |
| The same without huge pages | 115 ms (109-122) | 48 ms, in a later run that counted it |
| Reused | 108 ms (102-119) | 30 ms |

Over 7,077 segments, an absent address took 1.6 s and 3.0 CPU-s on 56 workers in the slowest of five runs,
presumably the first, which had to start them, and a median of 0.87 s and 1.07 CPU-s over the five.

**Chosen: reuse for 10 s**, most recently used first so that a surplus ages out. That is now 30 s, because bursts 15 s apart paid for new
processes each time. At first a quiet node started two spares during
a hunt's probe. The spares went when nodes began to [do small slices themselves](small-hunts.md), which also has the cost of TLS.

A worker takes one slice at a time. That makes it plain which slice crashed it, and lets a node kill it without harm to
another query.

**A wrong guess.** A profile of a node during an export showed a third of the time in the kernel clearing pages, so we
expected the allocator's huge pages to be most of a cold worker's CPU. They were not: turning them off changed CPU by
less than the noise. They were most of its memory, 11.4 MB against 2.4 to 4.6 MB, and that is why hunt workers ran
without them, as all processes now do.

## How many

The first rule was a worker for each 12 MiB of blocks. A hunt with 1,000 hits then took 78 workers and 2.9 CPU-s
when most had to be started. A worker costs a constant and saves waiting in proportion to its share, so the count is now the
square root of the MiB to read, within 7 to 48 MiB each. The same hunt took a median of 1.9 CPU-s over three runs but
2.7 in the costliest, so much of that difference is reuse.

## Scans do not hedge their log reads

Scans fetched 109% to 127% of the stored bytes under S3-like latency. Our reading is that a scanning worker's replies are
late because its one thread is busy, and that each of about 100 workers brings its own starting budget of hedges. With
request hedging off for a scan's log reads they fetch 101%. A read that really stalls gets its slice hedged.

## Connections

A worker keeps up to 128 connections. On one machine, 140 workers exhausted the 20,000 file descriptors of a single
stand-in process, and a 1.8 s hunt then took up to 17 s, still exact. [search-load.md](search-load.md) has the remedy.
