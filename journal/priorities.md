# Who gets a core

## The problem

On [twelve machines](where-time-goes.md), the slices of a 10,000-line hunt waited for a core for a third of their time. While it ran, indexing had twice its share of the processor, and scans as much as it.
Alerts were late too whenever scans ran, though those are ten steps nicer than indexing.

Our first guess was the weights, and it was half right. On twelve machines, niceness 0 for large hunts against 9 for indexing still left the slices waiting for 26% of their time, where the weights allow 12%.
With everything else in the idle class it was 9%, but indexing then starved behind scans and alerts took a minute. (In those two runs the gateways' disks were full and half of the landing failed in the first, so we use only these ratios.)

We infer, and did not trace, that the cause is placement. Scans keep every core busy, so Linux finds no idle one for a thread that wakes, and leaves two hunts' or two indexing threads on one core while a scan has the next.
It does count a core as idle if that runs only `SCHED_IDLE`.

## Trials

Two nodes of four cores take their share of the files, all Sigma rules, two scans and a sweep, on a machine that runs nothing else. That keeps them 90 to 98% busy. A hunt of 1,000 lines gives each core about what 10,000 give each of 48.
A run is 40 s, with about 24 such hunts. The [switches](../experiments/hedging/README.md) apply to b09a5291. Each cell has three runs.

| | 1,000 lines: p50, ms | p90 | Alerts' p99, s | A scan, s |
|---|--:|--:|--:|--:|
| Before: large hunts at 4, indexing at 5, scans at 15 | 561, 505, 468 | 762, 626, 964 | 12.4, 8.5, 13.9 | 8.6, 5.2, 7.6 |
| **Scans in the idle class** | 527, 436, 483 | 767, 590, 711 | 10.6, 6.8, 5.9 | 15.7, 6.8, 7.5 |
| And large hunts at 0 | 450, 428, 524 | 537, 623, 619 | 4.6, 5.2, 6.1 | 11.0, 9.3, 7.9 |
| That, and each large hunt's thread pinned to a core | 426, 387, 466 | 551, 533, 682 | 5.1, 4.1, 12.8 | 16.8, 8.0, 9.9 |
| Or merges in the idle class too | 479, 457, 409 | 645, 598, 755 | 8.1, 6.5, 5.2 | 6.4, 7.0, 7.6 |
| Or indexing at 9 | 447, 533, 447 | 945, 738, 640 | 7.0, 5.5, 6.7 | 8.4, 6.3, 6.8 |
| Or turns of 1 ms for hunts' threads | 428, 438, 440 | 655, 678, 628 | 6.4, 6.2, 7.7 | 6.4, 6.9, 6.1 |
| Or earlier hedges, with a larger reserve | 408, 445, 454 | 761, 583, 774 | 5.8, 5.7, 10.3 | 11.2, 7.3, 5.5 |

An earlier series, before a line became cheaper, tried the weights without the idle class. Large hunts at 0 against indexing at 9 took the p50 from 631, 566 and 514 to 451, 437 and 452, and left alerts at 9 to 11 s.
Pinning then gave 413, 432 and 461, but alerts of 12 to 35 s. Ready connections for large hunts gained nothing. Small hunts differed in no row by more than the runs do.

## The choice

- **Scans and sweeps are in the idle class.** That takes about a third to a half off the alerts' tail, and makes a scan at the peak about a third slower.
- **Large hunts are at 2.** Under an endless flood of them, indexing keeps 30% of a core by the weights, against 36% before and 23% at 0, where [alerts suffered](giving-way.md). We did not time 2 by itself, nor a flood.
- **No pinning.** It gains about 40 ms, but only a node that has exactly its cores can do it, and a pinned thread cannot leave a core that its host has taken away.
- A node that was started nicer than 0 keeps its scans out of the idle class. It shares its machine, and beside three busy threads of niceness 10 they would get a hundredth of a core.

## Hedges are not what is left

[A model](../experiments/hedging/README.md) has the store's latency, its slow spells and the hunt's allowance of hedges, but no CPU or connections.

| Calculated p50, ms | 20 lines | 1,000 | 10,000 | Requests for each read, in a large hunt | The mix's p99 |
|---|--:|--:|--:|--:|--:|
| Today | 196 | 296 | 338 | 1.04 | 376 |
| A reserve that grows with a read's lateness | 195 | 297 | 337 | 1.05 | 377 |
| And all hedged at two medians | 199 | 267 | 298 | 1.14 | 346 |
| Or hedged by how far its chain of reads is behind | 195 | 247 | 269 | 1.15 | 329 |

The best saves 45 ms of the p99 for a tenth more requests, and the second row from the end showed no gain on real processes. So the hedges stay as they are.
