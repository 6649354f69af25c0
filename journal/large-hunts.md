# The tail of large hunts

## The problem

Hunts of 1,000 and 10,000 lines set the p99, whose target is 0.7 s and whose floor is 0.35. On [twelve machines](where-time-goes.md#what-stood-in-the-way-then) the last machine ended 170 to 200 ms after the median one.
We took that for uneven shares, and expected to gain most by stealing work. That was wrong.

The same logs, joined with the samples of each node's threads, show who is last. These are the 484 slices of eight hunts of 10,000 lines, in one run.

| Cores that the slice's node gave to indexing meanwhile | Slices | The slice took, ms | Its thread ran | It waited for a core |
|---|--:|--:|--:|--:|
| Under 1 | 229 | 274 | 122 | 30 |
| 1 or more | 255 | 361 | 147 | 138 |

Of the three last slices of each hunt, 21 in 24 were on a node of the second row. A thread there waits about as long as it runs, where the nicenesses would allow half of that.
We infer that with no core idle, Linux wakes two of a hunt's threads on one core and leaves the next to indexing. [Other weights](priorities.md) did not mend that.

## How the designs were compared

No idle machine was to be had, so [the simulated cluster](../experiments/large-hunts/README.md) got processors. The coordinator, slices and hedges are the real code, and every answer is checked.
There are 3,600 segments in 12 routers, and the store has the stand-in's latency and 1% errors, but no slow spells. Nodes have four cores, and one node is 1.5 times slower. 10,000 lines take 6 CPU-seconds.
For 40% of the time a node indexes, and its hunts' threads then take 1.5 to 3.5 times as long. Connections, the coordinator's work and the audit cost nothing.

A run has 240 hunts of 1,000 lines and 60 of 10,000, one at a time. Differences under 15 ms mean nothing. Hunts of 20 lines took 210 to 220 ms in every row.

| Simulated p50; p90, ms | Twelve nodes: 1,000 lines | 10,000 | Five nodes: 1,000 | 10,000 | Requests for 10,000, on twelve |
|---|--:|--:|--:|--:|--:|
| Before | 350; 481 | 569; 727 | 345; 541 | 901; 1,153 | 18,200 |
| Indexing gives way | 340; 414 | 443; 530 | 335; 469 | 711; 837 | 18,100 |
| The last reads are sent twice | 294; 335 | 530; 657 | 287; 338 | 769; 1,017 | 18,700 |
| Each slice is shared between a node's threads | 361; 457 | 517; 660 | 337; 412 | 1,021; 1,328 | 18,100 |
| **The first two** | **290; 330** | **390; 482** | **287; 323** | **585; 690** | 18,600 |
| All three | 290; 329 | 350; 428 | 284; 329 | 614; 732 | 18,700 |
| The first two, if computing took no time | 283; 331 | 318; 360 | | | 18,800 |

**The row for indexing is a bound, and no measurement of the mechanism.** It only assumes that indexing competes for 5% of the time. On real processes every answer was right and no alert was missing,
but at a load of 70 to 100, so neither the gain nor the cost to alerts could be seen there.

## Indexing gives way

A large hunt's threads count themselves while they have work. Between two records, an indexing thread pauses for a millisecond if those and its own pool's threads are more than the cores. That leaves idle cores, on which Linux then puts the hunt.

- **It pauses only for as long as it has computed with no hunt at work**, and saves up at most half a second a core. Endless hunts earn it no such credit, so indexing then has what its niceness gives it, as before.
- Holding it back for as long as a node has a slice, as [scans are](giving-way.md), would stop it for about a fifth of the time at the peak. Those hunts need about a thirtieth of five nodes' cores.
- The first version had a lock and woke indexing whenever a hunt's thread rested. That thread would have shared the lock with nicer ones, and found its core taken after each reply. We replaced it on that reasoning alone.
- Inflating a file, building a segment and merging do not pause.

## The last reads are sent twice

There is no barrier between a hunt's steps: each segment's page, row and log bytes already follow each other. The hunt ends with the slowest of its thousands of chains, and a read in one was hedged only after three medians.
Hedging all reads sooner spends most on chains that will not be last. So a read is now hedged at once when its hunt has under way, on that node, at most an eighth of the most that it had. Those hedges stay within the hunt's cap.

These rows have 3.7 CPU-seconds for 10,000 lines, on twelve nodes, and indexing gives way.

| Simulated p50; p90, ms | 1,000 lines | 10,000 | Further requests |
|---|--:|--:|--:|
| At three medians | 326; 383 | 374; 458 | |
| At two | 298; 357 | 362; 443 | 7 to 9% |
| **At three, and the last eighth at once** | **287; 329** | **331; 387** | 4% |
| The last quarter | 292; 334 | 344; 393 | 7 to 9% |
| The last eighth, and the catalog's head hedged early | 287; 329 | 327; 370 | 4% |
| The last eighth, and no wait for the snapshot at all | 277; 307 | 314; 370 | 4% |

The routers' answers are not followed until the snapshot is confirmed. On twelve machines that held up the last of them by nothing at the median, and by 23 ms at the p90, so it stays.

## Shares are not what is left

| With the two changes: 10,000 lines; p50 and p90, ms | Twelve nodes | Five |
|---|--:|--:|
| Three quarters of the possible slices, as now | 390; 482 | 585; 690 |
| Half; nine tenths; eleven tenths | 359; 420, 360; 438, 361; 432 | Nine tenths: 650; 758 |
| Each slice shared between the node's threads | 350; 428 | 614; 732 |
| No node is slower | 371; 466 | |
| That, and one queue of work for all cores | 335; 389 | |

The last row is the most that any stealing could gain: 55 ms, before the round trip and the second read that a stolen block costs. So neither stealing nor hedging only the rest of a slice was built.

Sharing a slice gains 40 ms on twelve nodes and loses 30 on five, which are short of cores and slots. At 3.7 CPU-seconds it gains 6 and loses 20. It is in the experiment's patch, and is worth timing on a wide cluster.
The other numbers of slices gain only as they happen to divide between twelve equal routers and 48 threads.

Twice the slots took five nodes from 461 to 389 ms, at 3.7 CPU-seconds. We left them, since the simulation charges nothing for the further connections, whose handshakes would by calculation cost about as much.

## What is left

In simulation, hunts of 1,000 lines are at the wait that the store alone causes, and those of 10,000 are 70 ms above it on twelve nodes. On five they are bound by a line's CPU.
Real hunts were slower than simulated ones by 70 to 100 ms before these changes: connections, the coordinator's merge and the answer's transfer are not in the model.

[On twelve real machines](where-time-goes.md#at-de57923b), with both changes and others, 1,000 lines then took 380 to 400 ms and 10,000 took 560 to 620, against 440 to 480 and 640 to 760 before.
