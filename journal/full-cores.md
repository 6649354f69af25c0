# Sweeps and large hunts on full cores

## Sweeps starved

On [36 machines](large-estate.md#050) a sweep of 10,000 took 87 s, against 16 with no files landing. It shared three things with scans.

- **The idle class**, whose weight is 3 against an indexing thread's 335. That was [chosen](priorities.md) when the cores had time to spare.
- **The slots.** Two scans held two thirds of them, and a starved scan holds its slot for long.
- **The window.** A worker that waits for a core takes that for a queue at the store, and shrinks the window for all.

A scan may read a year, and can wait. A sweep is a few CPU-seconds that someone waits for.

| Option | Verdict |
|---|---|
| Take scans out of the idle class too | Not built. That class took a third off the alerts' tail |
| Change a worker's class with each slice | Not built. A process without privileges cannot leave the idle class |
| Run sweeps as large hunts | Not built. They would take those hunts' slots, and make indexing pause |
| **A lane of their own** | Built. It has its own processes, slots, turns and window, and is not of the idle class. It still gives way to large hunts, and at a bucket that throttles |

One node of a debug build ran on one core, beside a loop at niceness 5 that stood for indexing. It had 8 GB of logs in 2,000 segments, two scans, a hunt a second and one sweep after another for 30 s.
The rows ran at the same time on different cores of a loaded machine, once each. Every sweep and hunt was right.

| | The slowest sweep, s | Small hunts: p50, p99, ms |
|---|--:|--:|
| Before, with no loop | 50 | 193, 362 |
| Before | 217 | 175, 389 |
| The lane, at niceness 15 | 28 | 186, 419 |
| **At 12** | **20** | 181, 476 |
| At 9 | 13 | 172, 386 |

Four workers at 12 weigh 280, which is still less than one indexing thread. At 9 they would outweigh it. The p99 is the slowest of 30 hunts, and says little.

**That run flatters the lane.** Its node had the workers of four cores and only one loop, so sweeps had four times the weight that they have on a full machine. The three causes were not measured apart.
In simulation, where scans' workers only see each reply 2 s late, the sweep beside them went from 6.3 s to 1.0.

**The cost.** While a sweep runs, indexing and scans lose what it gets: up to 45% of what hunts leave of a core, if all four workers compute at once. A node may have twice the worker processes.
The lane is a new variant between nodes, so it begins with format 7.

Our first runs showed no gain at all. Their index was of 0.5.0, so format 6 was in force for the first 30 s, and every sweep still ran as a scan.

## Large hunts that wait for slots

In the estate's bursts, large hunts waited for slots for 41% of their time. We tried giving a free slot to the query that holds *and wants* the fewest, so that hunts of 1,000 lines pass those of 10,000.

Twelve simulated nodes took two hunts of 4,000 segments and eight of 400 at once, which is the estate's burst for each slot. They took 0.31 and 0.22 s under either rule, and 0.22 s is what the smaller take alone. It was not kept.

So slots are no limit while computing is free. In the [real run](where-time-goes.md#the-large-estate), a slice that had its slots computed or waited for a core for 38 parts of its time, and for the store for 14.
The line for slots is therefore mostly a line for cores, and further slots could gain at most those 14 in 52. That is an inference: only less work, or more cores, would show it.

## A group that halves

A large hunt reaches only its coordinator's group, and the number of groups is a power of two. On 262 one-core machines that left it 32 cores, and on 240 it had 60.
Any number of groups would move most nodes whenever a few die. So the groups stay, and a node fills its own up to 64 from the next. It still keeps fewer than 100 connections ready. The gain in time was not measured.
