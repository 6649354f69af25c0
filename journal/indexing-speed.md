# Indexing speed after 0.1.0

The targets are 200 MB/s for each CPU-second of the whole node, and 80% efficiency on all cores. Machines A (Zen 3, AVX2)
and B (Zen 5) are those of [docs/performance.md](../docs/performance.md).

## Where the time went

A profile of a 0.1.0 node on B with 12 cores, indexing 16 GB from the stand-in store at 5.7 ns a byte:

| Part | Share | What was done |
|---|--:|---|
| Tokenising | 21% | [rewritten as steps without branches](tokenising.md#steps-without-branches) |
| Parsing, framing, times | 16% | [rewritten](parsing.md) |
| Inflating and checksums | 13% | [a decoder of our own](gzip-seek-points.md#inflating-while-indexing) |
| Merging | 11% | [one pass for a burst](merge-policy.md#waiting-in-a-burst) |
| Sorting and encoding | 8% | |
| HTTP and the runtime | 7% | |
| Numbers; addresses | 5% each | no clear gain |
| Recognising log sources | 5% | one pass over a record's fields; now 3.5% |

Clearing new pages was 4 to 6% across these. Never returning memory took it only from 5.2 to 3.4%, so most of it is the first
touch of each page, which costs these virtual machines about 2 s for each GB. [Sections](sections.md) came in the same hours, and
took back part of the gain.

## Old against new

MB/s per core, 16 GB, every run. The pairs on B ran beside other work, which moved both builds alike.

| | 0.1.0 | New |
|---|---|---|
| A, 32 vCPUs, seed 77, alternating | 85, 89, 94 | 107, 106, 111 |
| B, 8 cores each, at the same time | 147, 166 | 185, 216 |
| B, 12 cores, alternating | 163, 153 | 199, 185 |
| B, 6 cores each, starved by a load of 90 for over two minutes | 123 | 139 |
| B, 4 cores each, from a directory: real Windows events, copied to 1.6 GB | 358 | 445 |
| The same: real Zeek JSON, 1 GB | 208 | 263 |
| The same: real Zeek TSV, 0.6 GB | 111 | 138 |

That is a fifth to a quarter more. On B it reaches 200 in some runs only, and on A it is far off. No part but tokenising, at a
sixth, is now over an eighth of the time. The new runs on A ended in three segments, not one; that was [mended](merge-policy.md#waiting-in-a-burst) afterwards.

## Scaling

We had measured 58% on 32 vCPUs, and only supposed that they are hardware threads. The [control](../experiments/cpu-scaling) runs on A,
pinned to the first N vCPUs. It and indexing ran twice, an hour apart; the second figure has the inflater.

| Of one vCPU's speed, % | 2 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|
| One chain of multiplications, which leaves a core mostly idle | 100, 102 | 100, 102 | 100, 101 | 100, 101 | 99, 97 |
| Ten chains of additions, which fill it | 99, 108 | 99, 91 | 94, 89 | 75, 67 | 65, 63 |
| Independent copies of `gzip -t` | 103, 100 | 101, 90 | 91, 79 | 79, 68 | 70, 68 |
| **One node, 2 GB a core, until searchable** | –, 100 | 94, 102 | –, 103 | 77, 75 | **56, 60** |
| The same against `gzip` | –, 100 | 94, 113 | –, 131 | 97, 110 | **80, 89** |

Arithmetic that touches no memory loses over a third, but only if it fills the core, so it is neither the clock nor stolen time:
the vCPUs share cores. No vCPU has a fixed partner (the first kept 88 to 100% beside each of the others), so the host moves them,
and its other tenants make the columns for 4 to 16 vary by the minute. By the raw figure the target is missed; against
programs that share nothing it is met. On 32 the node kept 27.5 and 29.0 vCPUs busy, beside the store on the same machine.

## Memory

| Peak, GB | 0.1.0 | New |
|---|--:|--:|
| 1 core, 2 GB of logs; 16 GB | | 0.26; 0.67 |
| 12 cores, 16 GB from a directory: until searchable; with the merge | | 1.2; 1.4 |
| 32 cores, 16 GB; 64 GB; 160 GB | 2.2; –; 6.8 | 2.1; 4.0; 6.6 |

Memory follows the cores that have work, not the logs. Indexing takes about 100 MB a core. A small backfill has few merge tasks, and small
ones, while a large one has full-sized tasks in many slots. By its constants a task holds under 1 GB and there is at most a slot for each
core, or two on a single core. We did not lower it: 160 GB took 0.2 GB a core, a tenth of what a node is to be given.

## Tiny files and one huge file

100,000 files of 1.5 KB are searchable after 2.1 to 2.3 s on A, with 12 cores busy, at 0.2 ms of CPU each. In a profile on B the
indexing threads took less than a quarter of the node's time and mostly waited. The rest is a request for each file, two listings and the
ledger, with no large item. That is 45,000 requests a second where S3 gives a prefix 5,500, so we left it.

One gzip file of 10 GB takes 13.1 s on A, with 4.3 cores busy, against 15 s before. Its reading thread is the limit, and before the
new inflater nearly three fifths of that thread was inflating. A second thread for the rest could give 1.7 times at most. Decoding one
stream on many threads means guessing block starts and decoding twice, which costs the CPU that the main target counts. Neither was built.
