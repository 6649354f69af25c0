# A year hunt's rounds, and bursts

**Problem.** A simulated hunt of 10,000 lines over 5,000 segments took a median of 0.78 s against a target of 0.7 s, and
no one had asked several hunts at once of real processes.

"Simulated" is 128 nodes of 2 cores in simulated time, where computing is free and blocks are tiny, with S3-like
latency, 1% errors and 0.1% stalls of 3 s. "Real" is 3 nodes of 2 cores and one stand-in store (S3 latency, 1% errors,
plain HTTP), all pinned to 8 cores of a busy machine, over 3,800 segments of 1 MB each.

## Rounds

The wait was in two barriers, not in the slowest request as we had thought.

- With groups of √N nodes, a group held 11, so all the probes went through **one relay**. A relay answers once, so no
  block was read until the last probe was back. Groups now hold up to 64 nodes, and the probes go directly. A node of
  1,000 then talks to 78 others in place of about 62.
- The first reads were limited to 768 MiB, in case every line matched. That cost a hunt one more round. When the index
  finds at most 16 blocks a segment, we now guess that matches are rare and read all at once, and a slice that proves
  the guess wrong stops at 1 MiB of lines.

| Simulated, nine hunts of 10,000 lines 25 ms apart | Median (range) | Requests, 20,000 needed | Workers |
|---|---|---|---|
| Before | 0.78 s (0.71-0.86) | at most 21,487 | 63 |
| After both changes and those to hedging below | 0.52 s (0.41-0.61) | at most 21,595 | about 430 |

The two were not measured apart. Sixty hunts at 40 a second, most with about 100 lines, took a simulated median of 0.21 s
and at most 0.57 s; after 5% of the nodes fell silent, at most 0.63 s.

## A burst collapsed the real cluster

| Real, absent addresses; workers for each core | Median at 4 hunts a second | Median of 12 at once | Workers' CPU a hunt | Store's open files afterwards |
|---|---|---|---|---|
| 32 | 54 s | 51 s | 13 to 18 s | 15,000 to 19,000 |
| 16 | 1.16 s | 2.9 to 3.0 s | 0.5 s | 12,000 |
| 8 | 0.68 s | 2.1 to 2.3 s | 0.4 s | 6,000 |
| 4 | 0.67 s | 2.3 to 2.5 s | 0.4 s | 3,000 |

At 32 the store ran out of its 20,000 descriptors. S3 has no such limit, but 16 was already slower than 8, and each
connection to S3 costs a TLS handshake, which we did not measure. A plain limit of 8 would make a query on 5,000 workers
queue on smaller clusters, although its slices make one request each. So a core keeps 32 slots, and a slice takes one
for each 32 requests, at most four. Twelve at once then took 1.7 to 1.8 s with under 7,000 open files, on a quieter machine.

Slots now count requests, and overload has a page of its own: [search-overload](search-overload.md).

A node also prefers the idle worker that last did the same kind of slice, and idle connections close after 15 s in place
of 90. Neither was measured alone. The three nodes together spend 30 to 60 ms of CPU on a hunt, and the workers about
115 µs on a probe, with no hot spot in the profile.

**What failed: oldest query first.** In a burst every hunt ends almost as late as the last, so we ordered a node's
waiting slices by their query's age. The median of twelve went from 1.7-1.8 s to 1.4-1.7 s, and the slowest stayed at
1.6 to 2.1 s. Hunts that arrive together have the same age. It does nothing for the p99, so it was left out.

## Hedging was a storm after all

A real hunt forced onto 1,000 new workers made 10,485 requests for 3,800 needed. Each worker started with savings of 20
hedges, and had four requests to spend them on. Simulated, with a store that takes 1 s for everyone and 1,000 requests needed:

| | 20 workers | 200 workers |
|---|---|---|
| Before | 2,130 | 3,535 |
| A new worker's savings come with its first 100 requests | 1,895 | not run |
| And an attempt may pause for as long as it has run, up to 1.5 s | 1,375 | 1,480 |

That is the worst case, in which every worker is new. Late slices are also budgeted by kind: with one budget, 440 small
slices of reads paid for hedging the large ones of probes, and a hunt made 22,240 requests.

## Found by reading, not measured

- While a node indexes, hunts and scans waited off one CPU debt, so a running scan delayed every step of a hunt. Scans
  now stop 2 s of debt earlier.
- Consecutive nodes favoured the same neighbours. Each now has its own order.

## All hits in one segment

10,000 lines in one segment of 5.4 TB took 6.0 s. Three things held such a hunt back, all found by reading. Over 2,000 blocks from one probe were taken for a common
word, so 768 MiB were listed and read before the rest. Each of its thousands of lookups carried the segment's 3 KB record. And a slice of over 32 MiB fetched 24 blocks at a time.

| One run each | 1,000 lines | 10,000 lines |
|---|--:|--:|
| 3 nodes of 2 cores, 2 million blocks of 1 KiB, before | 0.53 s | 2.8 s |
| The same after, in two segments | 0.55 s | 2.3 s |
| The same with a fixed 30 ms and no limit for each prefix | 0.29 s | 1.35 s |
| 20 machines of 4 vCPUs, one segment of 417 GB, before | 0.61 s | 2.2 s |

**So the target of 0.7 s is missed for 10,000 lines, and the gain is small.** Locally the store's tail and limits are 40% of the wait. The last row's larger hunt was for a domain, which reads whole blocks: 1.5 GB and 13 CPU-seconds,
two at a time, from 12 store machines. What remains is five requests in a row (page, postings, zones, block table, logs), of which the last two wait for the slowest of thousands.

## Sweeps and histograms

A list of indicators over 64 KiB is sent by its SHA-256 first, and whole only to a node that lacks it. Real, one run each:

| | |
|---|---|
| 10,000 addresses | 5.8 s |
| 10,000 mixed indicators, whose hits lie in 3,409 blocks | 16 s |
| An address with 100,000 lines, `histogram 1d` | 151 of its 3,810 blocks read |
| The same, `count by @source` | no block read |

Segments this small share pages between indicators. In segments of terabytes a sweep needs about a request for each
indicator and segment, which these runs do not show.
