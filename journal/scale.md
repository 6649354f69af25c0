# A year's load on separate machines

## The problem

The targets are for 11 PB on 1,000 machines. We had 128 machines for half an hour, so each factor was measured by itself:
bytes in one large segment, a year's number of segments with each made small, and the real rates of hunts and files.
**The run on 1,000 machines was not made.** The smaller runs were not clean, and the time went into them.

| Run | Spoor | Stand-in store | Drivers |
|---|---|---|---|
| Small | 16 × 8 vCPUs | 8 × 4 | 2 × 8 |
| Large | 74 × 8; 70 after the faults | 50 × 4 | 4 × 8 |

The build was `955d0bd`, later with the one change below. The store had S3's latency and prefix limits, and 1% errors. Each
Spoor machine also ran a process that forwards to the store's shards. Traffic went through software tunnels on shared hosts,
which are slower than a real network; some machines lost up to a third of their CPU time. Unlike S3, the stand-in keeps one copy
of an object, so a hedge meets the same busy machine. **Every row is one run** of `spoor-lab load`. No complete answer was wrong.

## Bytes

| | 16 machines | Large | Efficiency, target 80% |
|---|--:|--:|--:|
| Indexing, steady rate, without rules, merges running | 13.5 GB/s of 400 GB | 63 GB/s of 5 TB, on 74 | 101% |
| One scan for a regular expression | 20 GB/s of 400 GB | 86 GB/s of 1.7 TB, on 70 | 97% |

Indexing kept 7.6 of 8 vCPUs busy: 106 MB/s each, where the target is 200. The 5 TB in 333,000 files took 81 s, and the
store's machines were a third busy. The scan on 16 used only 3 of 8 vCPUs; we suspect the tunnels.

With the default policy restored, 5,303 segments were merged into **one of 5.4 TB**, whose index is 2.4%, in 7.6 minutes.

![Wait, requests and bytes of a hunt against the size of the segment](scale.svg)

| One segment of | 1 GB | 400 GB | 5.4 TB |
|---|--:|--:|--:|
| Nothing found: p50 ms, requests, KB | 45, 0.9, 5 | 47, 1.0, 6 | 57, 1.8, 19 |
| 20 lines: p50 ms, requests, MB | 173, 38, 2.3 | 232, 59, 2.4 | 237, 63, 2.6 |

Each cell is about 75 hunts, of which a few repeats were answered from memory. So 5,400 times the data costs a third more
time, which is nearly but not quite "the same". The third request per hit is presumably its page of the block table, which hits
share in a small segment. Why an absent indicator averaged 1.8 requests was not established.

**A miss:** with all hits in that one segment, and three such hunts a second, 1,000 lines took 2.3 s and 10,000 lines 6.0 s at the
median. The latter made 45,000 requests, against 28,000 when spread over a year. That looks like throttling: in this build a merge task's objects
had consecutive names and so shared one prefix, which put the block table under about ten. The last byte of a name now picks the prefix too; no run has confirmed the cause or the cure. An incident that is confined to one day has this shape.

## A year's shape under load

`--segment-bytes` kept 5.1 TB in 3,970 segments, which grew to 5,300 as files landed. Hunts came at 10 a second, and 40 more at
once every 15 s. Half were new; 4% found 1,000 lines and 1% found 10,000. "Landing" is 70 files and 1 GB a second under 3,752 Sigma rules.

| Beside the hunts | Hunts | p50, s | p99, s | Alerts p99, s | Store: GETs/s, GB/s |
|---|--:|--:|--:|--:|--:|
| Target | | 0.7 | 2 | 10 | |
| Nothing | 240 | 0.35 | 1.2 | | 58,000, 0.7 |
| Landing | 570 | 0.30 | 0.74 | 2.7 | 59,000, 0.7 |
| Two scans and a sweep, without pause; **before the change** | 760 | 1.07 | **7.9** | | 82,000, 15.8 |
| Landing, two scans and a sweep; nodes just restarted | 570 | 0.52 | **5.7** | 8.1 | 76,000, 7.1 |
| The same, later | 532 | **0.86** | **6.2** | 6.9 | |
| Landing and two scans | 440 | 0.34 | 1.1 | 5.0 | 90,000, 6.9 |
| Landing, two scans, a sweep, a storm and faults; target 5 s and 30 s | 658 | 0.58 | 3.5 | 23 | |

None was partial, refused or failed, and no alert was missing. First-time hunts alone had a p50 within 5% of the whole. An alert figure is the
worst of three receivers. With landing alone, the five hunts of 10,000 lines took 0.70 s at the median and 0.85 s at most.

The faults were four machines destroyed, two paused, one delayed by 200 ms, one held to 100 Mbit/s, and the leader cut off.
A million alerts of one rule arrived within 61 s. The promise checker did not run here; `load` checked each answer and
counted each canary's alerts. That row looks better than the healthy ones above it because those include a cold start, in which every heavy job begins at once.

On one machine, with six nodes and 70 files of 2 MB a second, landing to webhook had a p99 of 2.0 s. With a storm of a million lines, and two indexers and
the leader killed, it was 11.5 s for the other rules.

### Scans filled the network, not the processors

Scans already ran at low priority, and we expected that to be enough. In the third row Spoor's machines were 37% busy and the store's 42%,
yet the p99 of hunts was ten times longer. Each node had up to 24 heavy slices with megabytes on their way, and a hunt's small reads
must have queued behind them.

**The change:** for 2 s after a hunt's slice, a node runs one heavy slice for every four cores. Beside the sweep a 97 GB scan went from 4.8 s to 9 s;
without the sweep it took 4.1 s. We tried no other ratio, and have no run of scans alone from before the change, so its gain there is not isolated.

**It was not enough beside a sweep**, where the slow hunts come in waves about as far apart as the sweeps' starts. A sweep of 10,000 indicators reads most of a
small segment's index, 95 GB in all, in 14 s at the median; the first on restarted nodes took 58 s. A real year's sweep makes many small reads instead, so this row
is partly an effect of small segments, and says little about that one. Pacing by bytes, or by the delay that hunts see, is the next thing to try.

### Until it breaks

| Hunts a second, for 10 s, with landing, 5,200 segments | p50, s | p99, s | GETs a second | Most lag, s |
|--:|--:|--:|--:|--:|
| 25 | 0.33 | 0.76 | 145,000 | 3.4 |
| 50 | 0.41 | 1.1 | 284,000 | 3.0 |
| 100 | 0.51 | 1.3 | 574,000 | 2.8 |

At 100 both Spoor's machines and the store's were half busy. **An earlier ramp that went on to 200 broke, and not cleanly:** hunts were still open 80 s after the last was due,
when we ended the run and lost its figures, and listings failed because connections could not be made. The likely cause is that 256 workers of 128 connections each exceed a machine's 16,000 ports
and the forwarder's 20,000 descriptors; in another run one machine held 32,000 sockets. Nodes have since been limited to fewer workers for large slices, which was not measured here.

By accident we also ran 12 hunts a second on five machines. They queued: all 240 were right, at a p50 of 7 s and a p99 of 36 s.

## Width

One hunt for 10,000 lines, spread over 5,000 workers on 70 machines. The faults kill 0.5% of the workers and pause 2%, every 2 s.

| | Runs | Wait, s | Workers | Requests |
|---|--:|--:|--:|--:|
| Hedged | 5 | 0.60 to 0.80 | 5,027 to 5,173 | 30,400 |
| Not hedged | 5 | 6.3 to 11.6 | 4,849 to 6,342 | 29,300 |
| Not hedged, reached by the faults | 1 | partial after 35 | 5,913 | 29,800 |
| Hedged, with faults; 90 segments, a merge running, hunts overlapping | 10 | 1.2 to 2.2, all exact | 3,274 to 4,756 | 23,100 |

With no fault at all, hedging makes it ten times quicker for 4% more requests: the slowest of 30,000 reads takes seconds.

With landing and hunts, the leader's process used 0.37 of a core (target 0.5) and 500 MB, its share of indexing and coordinating included; other nodes used 0.20 and 480 MB.
It had 119 connections on its port, against a median of 68. While indexing, a node's peak was 1.1 GB among 16 and 1.3 GB among 74, with a median of two and four
connections to other nodes. Two sizes cannot rule out growth that shows only at 1,000; [failover](failover.md) has 1,000 catalog nodes in one process.

## Also found

- **The last merge was slow.** It took five minutes on about 20 of 560 vCPUs, and ended in a long tail. A merge is cut into about 48 tasks to keep its catalog record small.
- **Merges were done twice** after all nodes were restarted with 5,000 segments due, presumably because the duty moved as members joined. The catalog refused the second, whose uploads then
  stay until the orphan sweep.
- **Our driver caused a collapse.** On one machine, its balancer moved a hunt whenever a node failed a health check, without limit. Overloaded nodes fail those checks, so 8 hunts a second never finished.
  It now moves a hunt three times at most. A real balancer can do the same harm.

## Extrapolated, not measured

| To 3,800 segments of 3 TB | From | Estimate |
|---|---|---|
| A hunt | the year's shape, with one to two requests and up to 19 KB a segment | 4,000 to 7,000 requests, 70 MB, 10 to 60 ms more than above |
| A sweep of 10,000 indicators | 15,600 requests and 4.6 s in the 5.4 TB segment, about 10,000 of them lookups | 38 million requests: 66 s at the highest rate we reached, against a target of 60 |

That sweep was partial, rightly: we had deleted some filler logs to make room for the merge. [Sizing](../docs/sizing.md) turns these figures into money.
