# The brief's shape: hundreds of one-core machines

## The question for a cluster

On one machine 600 nodes gave every answer right, but they shared 32 cores with the store, which was late, and a scan had about 140 workers. That leaves three questions.

1. What is a hunt's p99 at Harborline's peak when each node has one core of its own, and slices go through relays between several groups?
2. What is it while a twentieth of the machines die without a word, and others pause or crawl? A killed process on loopback refuses connections at once, and a dead machine does not.
3. Do the promises hold there? The run on 897 machines gave no verdict.

A scan has four workers a core, and the leader takes none, so a thousand workers need a little over 250 machines. We use 262, which make eight groups.

## Method

The build is that of fcf80d82, with which this work began. 16 GB of logs stood for the year, in 3,600 segments. The load was Harborline's peak: ten first-time hunts a second with bursts of 40, two scans, a sweep, and 1 GB a second landing under all Sigma rules.

Each machine's one core also ran a gateway of the stand-in store, with TLS, S3's latency, 1% errors and a copy of the year's logs. The index and the new files lay on 13 machines of four cores, and three more were clients.
Traffic went through software tunnels. The slowest machine took 2.3 times as long as the fastest to write the same logs, and nine in ten were within 1.4 times.

Above 256 machines in all, the tunnels are set up on demand, which can delay a first packet by seconds. So the peak ran on 240 nodes in four groups, and 22 more joined for the wide scan and the promise check.

*The faults* began 20 s into a run. Thirteen machines were cut off from everything, five were paused for 25 s, five got links of 200 ms and 100 Mbit/s, and three had to share their core with a program of higher priority. In the run with files, the leader was also paused for 20 s.

## The peak

Each row is one run of 30 to 60 s. **Every answer was right, and no alert was missing.**

| Seconds | Nodes | Hunts | p50 | p99 | Target | Requests if absent, mean | Alerts: p50, p99 | Sweep, median | Store late, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The whole peak | 240 | 760 | **2.5** | **4.6** | 1 | 73 | 3.5, 9.3 | 9 | 9.5 |
| With the faults | 240 | 760 | **2.5** | **5.4** | 2 | 101 | 4.3, 18 | 18 | 21 |
| With no files landing | 240 | 570 | 0.20 | 0.73 | 1 | 14 | | 6.6 | 3.9 |
| That, with the faults | 240 | 760 | 0.19 | 0.88 | 2 | 9 | | 6.8 | 4.1 |
| With no files landing | 262 | 380 | 0.20 | **1.1** | 1 | 7 | | 8.9 | 4.6 |

The two runs with files had a store that was later than the 5 ms of a sound run, which cannot explain seconds. In the second, the last files landed up to 25 s late.

**The peak collapsed with no fault at all.** Only 64 nodes kept the filters of the segments that they wrote. The other 176 left theirs to four keepers, which had one core each and so could not read the keys of 730 MB a second.
Exactly four machines were at 100%, where the median was 50%. Hunts waited their 3 s for them, and then probed some 60 segments each. [The bug](bugs/four_keepers_for_hundreds_of_writers.md) could not show on 36 machines, nor on one, where a keeper may use any core.

## Where the time goes

[As for twelve machines](where-time-goes.md#how-it-is-measured), with the same limits. 10,000 lines take 5.2 CPU-seconds, which is 0.02 s on 240 cores, so the store's latency is still the limit. Times are milliseconds from a hunt's start.

| Lines found | 0 | 20 | 1,000 | 10,000 | No files: 0 | 20 | 1,000 | 10,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Hunts | 301 | 257 | 34 | 6 | 207 | 211 | 27 | 3 |
| **The client's wait; its p99, or the slowest** | **2,529; 4,166** | **2,490; 4,419** | **1,938; 6,640** | **2,337; 4,350** | **129; 295** | **266; 631** | **434; 765** | **933; 1,287** |
| The limit | 106 | 193 | 254 | 281 | 106 | 193 | 254 | 281 |
| Routers answered | 111; 614 | 109; 335 | 156 | 192 | 64; 160 | 71; 188 | 106 | 63 |
| Pages and rows read: half of the machines, 90%, the last | 605; 4,133 | 626; 4,394 | 429, 505, 708 | 889, 1,091, 1,870 | 88; 237 | 215; 480 | 284, 331, 392 | 480, 588, 716 |
| Logs read and matched: the same | | 647; 4,394 | 479, 558, 751 | 977, 1,201, 2,118 | | 261; 624 | 325, 373, 422 | 569, 733, 821 |
| Answered, after the last keeper's verdict | 2,524; 4,134 | 2,472; 4,407 | 1,918 | 2,286 | 122; 279 | 262; 624 | 423 | 876 |
| Slices' time up to the 90%: computing | 8% | 11% | 7% | 15% | 4% | 9% | 13% | 30% |
| Waiting for a core | 33% | 45% | 14% | 26% | 6% | 13% | 15% | 39% |
| Waiting for the store | 39% | 30% | 46% | 18% | 70% | 66% | 62% | 9% |
| Sending, or waiting for the snapshot | 19% | 14% | 26% | 27% | 20% | 11% | 11% | 23% |
| Waiting for slots or a hedge; on disk | 1% | 1% | 6% | 14% | 0% | 0% | 0% | 0% |
| Why the last slice was last: the store | | | 15% | 17% | | | 52% | 0% |
| Waiting for a core | | | 26% | 50% | | | 37% | 100% |
| A stall, or a late start for a keeper | | | 59% | 33% | | | 11% | 0% |

At the whole peak half of the cores were idle. The machines mostly waited, and for the same four others.

- **A large hunt uses only its own group.** Groups are counted in nodes, and their number is a power of two. So 10,000 lines ran on 52 cores of 240, and on 32 of 262, where they took 1.1 s at the median. They are one hunt in a hundred, and so set the p99.
- **Alerts follow the largest files.** The slowest 1% spent 7.3 of their 10.2 s in indexing, although such files were shared among five to eight nodes. Others waited 5 s for a lease to be given again.
- **Seldom-used nodes have no open connections.** The stand-in closes one after 5 s, so the cluster opened 2,400 a second, one for every five or six reads. Both sides of each handshake ran on the node's core.

## A scan on a thousand workers

A scan takes a worker for each 48 MiB at most, so a thousand need 48 GB. These three read all 161 GB that had landed by then, mostly through the tunnels. The store was 50 to 100 ms late, and so was the limit. Each answer was right.

| Seconds | Workers | Hedged slices, of at least 3,200 | Compressed GB read | CPU-seconds |
|--:|--:|--:|--:|--:|
| 24.5 | 916 | 1,770 | 35 | 473 |
| 10.1 | 1,023 | 774 | 25 | 308 |
| 6.6 | 1,015 | 251 | 23 | 278 |

Hedges fed a store that was slow for everyone: the first scan read half as much again as the last.

## The promise check

`spoor-lab check` ran for 191 s on all 262 nodes and an empty index, with 20 files and 30 questions a second beside its usual ones. Thirteen machines were destroyed, and thirteen cut off for 45 s. Five were paused for 45 s,
five had slow and lossy links, three lost most of their core, 22 nodes were killed and started again, and the leader was paused for 20 s.

**It found no violation** in 17,380 answers, 2,881 uploads and 5,269 alerts. The cluster caught up in 11 s. Commits stood still for 4.7 s at the change of leader.
Hunts on nodes that said they were ready had a p99 of 1.3 s. Only 943 answers were complete: the others were cut by their limit, or named a file that the check itself had damaged or expired.

One oddity did no harm. Both times that a paused leader woke, it logged that every member had fallen silent, just before it learnt that it no longer led.

## What we got wrong

- We expected the faults to break it, and they cost almost nothing. A constant that had been chosen for 36 machines did.
- We thought that enough machines would give a scan a thousand workers. The peak's scans of 8 GB used 240 to 300.

## The question after the fix

We first tried the fix on the large estate's machines, as 252 nodes that were each pinned to a core. The old build did not collapse there, probably since no gateway or tunnel had to share a keeper's core, so that says nothing of the fix.
It was even the quicker one: 0.21 and 0.85 s, against 0.24 and 1.16 s for the new build, and 0.30 and 2.3 s for that under faults. Each ran once, and the store was 5 ms late for the old build and 15 to 18 for the new. We do not know whether the new build caused that.
Whether the peak is sound on real one-core machines takes the 240 again.

## With the fix, at f30defc1

The set-up, the seeds and the faults were those of the first runs, on other machines. Each row is one run of 760 hunts. Every answer was right, and no alert was missing.

| Seconds | p50 | p99 | Before | Target | Requests if absent, mean | Alerts: p50, p99 | Sweep, median | Store late, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The whole peak | 0.30 | **1.25** | 4.6 | 1 | 14 | 3.1, 9.4 | 7.6 | 6.8 |
| With the faults | 0.27 | **2.1** | 5.4 | 2 | 17 | 3.2, 10.2 | 11 | 7.6 |

| Lines found, with no fault | 0 | 20 | 1,000 | 10,000 |
|---|--:|--:|--:|--:|
| Hunts | 301 | 257 | 34 | 6 |
| **The client's wait; its p99, or the slowest** | **225; 732** | **346; 903** | **712; 1,436** | **1,527; 1,720** |
| The limit | 106 | 193 | 254 | 281 |
| Routers answered | 87; 354 | 97; 460 | 141 | 174 |
| Pages and rows read: half of the machines, 90%, the last | 179; 702 | 283; 793 | 391, 446, 648 | 603, 831, 1,391 |
| Logs read and matched: the same | | 335; 877 | 429, 484, 692 | 787, 947, 1,474 |
| Slices' time up to the 90%: computing | 6% | 9% | 10% | 23% |
| Waiting for a core | 23% | 30% | 17% | 45% |
| Waiting for the store | 39% | 40% | 50% | 12% |
| Sending, or waiting for the snapshot | 32% | 20% | 15% | 18% |
| Waiting for slots or a hedge; on disk | 0% | 1% | 8% | 0% |
| Why the last slice was last: the store | | | 12% | 0% |
| Waiting for a core | | | 38% | 50% |
| A stall before its hedge, or a late start | | | 50% | 50% |

The collapse is gone, and both targets are still missed.

- **The p99 is the tail of large hunts.** The last machine ends 0.2 to 0.5 s after nine in ten, while 54% of all cores are idle. Its one core is busy with something else, be it indexing, the gateway or the tunnel, and the host took 7% of the time.
- **Under the faults, 8 hunts took over 2 s,** and 8 of them had first been sent to a node that did not answer. The client's balancer needs two failed checks of a second each to move one. The hunts that were not moved had a p99 of 1.4 s.
- The store was later than the 5 ms of a sound run. The promise check was not run again on this build.
