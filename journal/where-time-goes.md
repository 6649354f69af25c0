# Where a hunt's time goes

## How it is measured

Twelve machines have four cores each for Spoor. 64 GB of logs stand for the year, in 3,700 segments, and 1 GB a second lands under all Sigma rules. Beside ten first-time hunts a second, with bursts of 40, run two scans and a sweep.
That is the full load, but not the full data: [a scaled-down year](../docs/internals/lab.md#peak) has a true year's segments, and its large hunts make about two thirds of the requests.

The machines are virtual and talk through tunnels, which are slower than a real network. The store's gateway has four further cores on each, with a copy of the year's logs. The index lies on six other machines.

Nodes log each slice's times, with the kernel's count of how long its thread ran and waited for a core (`search/src/timeline.rs`). The rest of a thread's time is sleep, which is waiting for the store.
[`timeline.py`](../experiments/twelve-machines/README.md) joins those with the client's waits and with samples of each node's threads. The logging was on in every figure here.

**The limit** is the [model](stand-in-store.md#the-floors) of the store's latency alone: routers, page, row and log bytes, one after the other, each hedged early, beside the audit's write and check.
CPU is not the limit. 10,000 lines take 5.3 CPU-seconds, which is 0.11 s on 48 cores and could overlap the reads. Their 450 MB are 38 MB a machine, or 0.03 s at 10 Gbit/s. Nodes use no disk.

## At 7ae9fe6d

One run, of which the first 105 s count: 1,223 hunts, every answer right. **The p50 was 0.23 s and the p99 1.03 s**, against limits of 0.15 and 0.35.
Times are milliseconds from a hunt's start, at the median of the hunts. Small hunts stay on one machine, so they have the typical one and the slowest 1%.

| Lines found | 0 | 20 | 1,000 | 10,000 | 10,000, with nothing else running |
|---|--:|--:|--:|--:|--:|
| Hunts | 495 | 426 | 56 | 8 | 10 |
| **The client's wait; its p99, or the slowest** | **167; 548** | **277; 863** | **655; 1,150** | **1,109; 1,694** | **826; 1,048** |
| The limit | 106 | 193 | 254 | 281 | 281 |
| Routers answered | 65; 400 | 73; 328 | 87 | 80 | 66 |
| Pages and rows read: half of the machines, 90%, the last | 118; 455 | 217; 713 | 355, 497, 602 | 539, 703, 712 | 346, 507, 562 |
| Logs read and matched: the same | | 268; 859 | 424, 586, 640 | 695, 955, 1,059 | 438, 612, 801 |
| Answered and audited | 149; 543 | 269; 859 | 641 | 1,082 | 810 |
| Slices' time up to the 90%: computing | 3% | 6% | 16% | 38% | 40% |
| Waiting for a core | 4% | 6% | 18% | 34% | 5% |
| Waiting for the store | 78% | 78% | 59% | 23% | 48% |
| Sending, and for small hunts waiting for the snapshot to be confirmed | 15% | 10% | 5% | 4% | 7% |
| Waiting for slots or a hedge; on disk | 0% | 0% | 1% | 1% | 1% |
| Why the last slice was last: the store | | | 64% | 12% | 40% |
| Waiting for a core | | | 16% | 38% | 0% |
| More computing | | | 2% | 25% | 40% |
| A stall, or a late start | | | 18% | 25% | 20% |

- **The largest hunts do not get the machines.** While one runs, the cores are 87% busy, and it has 21% of that. Indexing has 39%, scans and the sweep 20%, and merges 8%.
- **The tail is that of uneven shares.** Even alone, the last machine ends 360 ms after the median one, with 72% of the cores idle. About 75 slices lie on 48 threads, so some have two and some one. One slower machine was last in four hunts of ten.
- **Hunts of 1,000 lines wait for the store**, in three steps whose slowest read is hedged only after three medians. The nodes opened 1,200 connections a second.

## The rest of that run

After 105 s the nodes, which run with true sizes, began to merge the scaled-down year's small segments. That swamped the stand-in, whose replies were then far later than planned, and the p99 of the whole run was 6.1 s, with alerts at 15 to 20 s.
A true year owes no such merge, so we left those seconds out, and later runs keep the year from being merged. It does show what a store that is slow for everyone costs: an absent hunt's requests rose from 18 to 96.

## At 1273847e

Since then, hunts share their connections, [a line costs less](line-cost.md), and [scans yield their cores](priorities.md). The set-up changed too, so not all of the gain is Spoor's: these were other machines,
the year was kept from being merged, and each gateway had a copy of its index. A 10,000-line hunt took 3.6 CPU-seconds here and 5.3 there, of which the code explains about half. The build lacked one later bound on worker processes.

Three runs of 2,040 hunts had a **p50 of 0.22, 0.26 and 0.25 s, and a p99 of 0.78, 1.04 and 1.53 s**. Every answer was right. The first and the worst run:

| Lines found | 0 | 20 | 1,000 | 10,000 | Worst run: 20 | 10,000 |
|---|--:|--:|--:|--:|--:|--:|
| Hunts | 825 | 711 | 87 | 24 | 712 | 32 |
| **The client's wait; its p99, or the slowest** | **153; 634** | **256; 744** | **444; 1,163** | **640; 1,390** | **281; 1,705** | **757; 1,513** |
| The limit | 106 | 193 | 254 | 281 | 193 | 281 |
| Routers answered | 54; 342 | 60; 351 | 88 | 85 | 81; 935 | 121 |
| Pages and rows read: half of the machines, 90%, the last | 112; 460 | 192; 634 | 280, 329, 372 | 345, 429, 498 | 211; 1,137 | 375, 444, 515 |
| Logs read and matched: the same | | 241; 690 | 345, 387, 425 | 423, 550, 590 | 261; 1,273 | 473, 559, 656 |
| Answered and audited | 144; 627 | 247; 735 | 432 | 623 | 274; 1,627 | 736 |
| Slices' time up to the 90%: computing | 3% | 5% | 13% | 36% | 4% | 38% |
| Waiting for a core | 2% | 4% | 9% | 22% | 3% | 23% |
| Waiting for the store | 80% | 83% | 73% | 34% | 64% | 31% |
| Sending, or waiting for the snapshot | 15% | 7% | 5% | 5% | 29% | 6% |
| Waiting for slots or a hedge; on disk | 0% | 1% | 1% | 3% | 0% | 2% |
| Why the last slice was last: the store | | | 77% | 33% | | 38% |
| Waiting for a core | | | 7% | 25% | | 38% |
| More computing | | | 6% | 12% | | 3% |
| A stall, slots or a late start | | | 10% | 28% | | 21% |

At the median, hunts of up to 1,000 lines are within twice the limit, and the largest take 2.3 to 2.7 times it. The p99 is 2.2 to 4.4 times its limit.

### What stood in the way then

- **The p99 is no longer the largest hunts alone.** In the second and third run it is that of small hunts, whose first step, a read of each router and of the catalog's head, has a p90 of about 270 ms against 120.
  Those objects cross a tunnel. The stand-in was then 5.9 and 6.5 ms late on average, against 4.3, and over 5 it is part of what is measured. Merges' share of the cores had risen from 9% to 13 or 14%.
  We take the cause for merges' traffic on the shards' links, but did not trace it, and a real link may suffer from it too.
- **A large hunt's threads still wait for a core for over a fifth of their time.** While it runs, indexing has 40% of the busy cores and the hunt 22%.
- **The last machine ends 170 to 200 ms after the median one.** In two runs it was most often one of the two whose gateways also took the landing files. A slice cannot be split once it runs, so a slow machine's share is only ever done again whole.
- **Each step waits for its slowest read.** Hunts of 1,000 lines wait for the store for 73% of their time, and [better hedges](priorities.md#hedges-are-not-what-is-left) would save about 45 ms.

[The tail of large hunts](large-hunts.md) has what was done about the last three.

## The large estate

[36 machines at their whole peak](large-estate.md#050), once writers kept their filters and reads of the head were bounded. This is one run's program, with 80 hunts a second and bursts of 500. The limits are the same, since they do not depend on the estate's size.

| Lines found | 0 | 20 | 1,000 | 10,000 |
|---|--:|--:|--:|--:|
| Hunts | 2,857 | 2,523 | 276 | 91 |
| **The client's wait; its p99** | **173; 807** | **292; 934** | **640; 2,976** | **1,273; 3,697** |
| The limit | 106 | 193 | 254 | 281 |
| Routers answered | 93; 316 | 99; 328 | 143 | 193 |
| Pages and rows read: half of the machines, 90%, the last | 136; 566 | 227; 683 | 331, 422, 553 | 670, 849, 1,098 |
| Logs read and matched: the same | | 277; 771 | 394, 471, 617 | 788, 1,042, 1,174 |
| Slices' time up to the 90%: computing | 7% | 9% | 15% | 17% |
| Waiting for a core | 14% | 17% | 23% | 21% |
| Waiting for the store | 39% | 50% | 29% | 14% |
| Sending, or waiting for the snapshot | 40% | 23% | 7% | 6% |
| Waiting for slots or a hedge; on disk | 0% | 1% | 25% | 41% |
| Why the last slice was last: the store | | | 32% | 8% |
| Waiting for a core, or more computing | | | 14% | 18% |
| A stall, slots or a late start | | | 53% | 73% |

Here the machines are busy, with 2% of their cores idle, so only less work or more cores would help.

## The question for the release

Large hunts now get cores from indexing and send their last reads twice, writers keep their filters, and slow nodes get files last. Only simulation has judged most of that, and five nodes on one machine have no uneven machines or links.
Whether the p99 of hunts and of alerts has fallen at Harborline's whole peak takes the twelve machines again.

## At de57923b

The set-up was that of 1273847e, on other machines, with 16 shards for 14. So the gain is not all Spoor's, and no change was timed by itself. The store was 2.5 to 4.0 ms late, which makes all three runs sound.

Three runs of 2,040 hunts had a **p50 of 0.19, 0.21 and 0.20 s, and a p99 of 0.64, 0.72 and 0.57 s**. Every answer was right. The first and the last:

| Lines found | 0 | 20 | 1,000 | 10,000 | Last run: 20 | 10,000 |
|---|--:|--:|--:|--:|--:|--:|
| Hunts | 844 | 703 | 67 | 21 | 715 | 18 |
| **The client's wait; its p99, or the slowest** | **135; 334** | **245; 651** | **396; 897** | **564; 967** | **254; 536** | **525; 904** |
| The limit | 106 | 193 | 254 | 281 | 193 | 281 |
| Routers answered | 58; 207 | 64; 264 | 89 | 97 | 66; 199 | 96 |
| Pages and rows read: half of the machines, 90%, the last | 96; 297 | 190; 473 | 279, 318, 333 | 328, 376, 433 | 196; 459 | 325, 377, 426 |
| Logs read and matched: the same | | 237; 641 | 321, 353, 374 | 373, 451, 501 | 242; 525 | 366, 444, 484 |
| Answered and audited | 129; 328 | 238; 642 | 382 | 548 | 244; 525 | 492 |
| Slices' time up to the 90%: computing | 2% | 5% | 13% | 43% | 5% | 42% |
| Waiting for a core | 2% | 3% | 8% | 18% | 4% | 17% |
| Waiting for the store | 73% | 81% | 73% | 33% | 80% | 33% |
| Sending, or waiting for the snapshot | 22% | 10% | 5% | 7% | 10% | 6% |
| Waiting for slots or a hedge; on disk | 0% | 1% | 0% | 0% | 0% | 2% |
| Why the last slice was last: the store | | | 73% | 19% | | 11% |
| Waiting for a core | | | 15% | 29% | | 39% |
| More computing | | | 4% | 33% | | 33% |
| A stall, slots, sending or a late start | | | 7% | 19% | | 17% |

At the median every size is now within about twice its limit, and the p99 is 1.6 to 2.1 times its own.

## What stands in the way

- **The store's latency.** Small hunts wait for it for three quarters of their time, in four steps that follow each other. The audit's write outlasts an absent hunt by 25 ms. Only fewer steps, or a quicker store for routers and the audit log, would lower the median.
- **[Indexing gives way](large-hunts.md#indexing-gives-way) less than simulated.** A large hunt's threads wait for a core for 17 to 18% of their time, against 22% before and under 10% expected. The last machine ends 120 to 130 ms after the median one, against 170 to 200.
- **A line's CPU** is now the largest part of the largest hunts, and [its profile is flat](line-cost.md).
- **Alerts** have a p99 of 5.8 to 8.0 s, against 6.8 to 11.9 before. The slowest 1% spend 3.7 s in indexing and 2.5 s in uploading through the tunnels. [Their floor](slowest-alerts.md#the-floor) is 3.7 s.
- **Scans and sweeps** get only idle cores, and took 8 to 9 s and about 20 s.

## The large estate at f30defc1

[The first run of each build](large-estate.md#at-f30defc1), on the same 36 machines. These are the program's hunts, at 80 a second with bursts of 500.

| Lines found | Old: 0 | 20 | 1,000 | 10,000 | New: 0 | 20 | 1,000 | 10,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Hunts | 2,869 | 2,433 | 275 | 84 | 2,899 | 2,524 | 249 | 59 |
| **The client's wait; its p99** | **180; 949** | **295; 1,016** | **473; 1,762** | **638; 2,071** | **169; 890** | **280; 881** | **480; 1,407** | **625; 1,512** |
| The limit | 106 | 193 | 254 | 281 | 106 | 193 | 254 | 281 |
| Routers answered | 91; 513 | 95; 597 | 138 | 156 | 86; 749 | 92; 629 | 146 | 150 |
| Pages and rows read: half of the machines, 90%, the last | 142; 791 | 234; 834 | 277, 335, 407 | 373, 415, 500 | 132; 817 | 218; 783 | 272, 337, 432 | 376, 410, 497 |
| Logs read and matched: the same | | 280; 907 | 316, 378, 458 | 461, 530, 573 | | 266; 801 | 311, 389, 466 | 461, 507, 547 |
| Slices' time up to the 90%: computing | 9% | 10% | 19% | 26% | 11% | 11% | 21% | 28% |
| Waiting for a core | 14% | 16% | 20% | 20% | 16% | 16% | 19% | 19% |
| Waiting for the store | 46% | 56% | 42% | 27% | 50% | 59% | 42% | 34% |
| Sending, or waiting for the snapshot | 30% | 18% | 8% | 8% | 23% | 13% | 8% | 9% |
| Waiting for slots or a hedge; on disk | 1% | 0% | 11% | 18% | 1% | 0% | 9% | 11% |
| Why the last slice was last: the store | | | 36% | 14% | | | 34% | 19% |
| Waiting for a core, or more computing | | | 13% | 14% | | | 13% | 6% |
| A stall, slots, sending or a late start | | | 50% | 72% | | | 52% | 75% |

At the median every size is within 1.5 to 2.2 times its limit, and a fifth of the cores are idle. The p99 of small hunts lies mostly in their first step, for which routers answer after 0.6 to 0.75 s. Hunts in a burst have a p99 of 1.2 s, and the others 0.8.

[Hundreds of one-core machines](one-core-machines.md) have tables of their own.
