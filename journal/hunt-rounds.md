# Taking the waiting out of a hunt

## The problem

A hunt for one line is four reads in a row, about 120 ms. It took over 300. It first waited for its audit record. Then it asked all routers in one slice, which answers when its slowest
read does. A large hunt was 35 slices on any cluster, and a first page of 200 lines took longer than the whole answer of 1,000.

## What each change gained

`spoor-lab peak --idle --nodes 5 --kinds ipv4`, on a machine with nothing else to do. Each cell has the p50 of three runs in turn, in ms. The host was busy in the third run, and somewhat in the first.
A run has 30 hunts of each small size, 6 of 1,000 lines and 5 of 10,000.

| Lines | 0 | 1 | 20 | 1,000 | 10,000 |
|---|--:|--:|--:|--:|--:|
| Before, 4ec5f040 | 253, 273, 249 | 317, 300, 324 | 381, 394, 387 | 562, 506, 535 | 1,460, 1,284, 1,897 |
| Searching during the audit's upload | 159, 160, 175 | 204, 199, 191 | 287, 269, 289 | 455, 421, 392 | 1,198, 1,148, 1,224 |
| That, and a slice for each router | 134, 134, 133 | 161, 181, 149 | 241, 242, 241 | 422, 362, 327 | 903, 954, 1,103 |
| That, and probes cut for one round in its place | 177, 174, 157 | 221, 214, 201 | 291, 281, 300 | 389, 399, 432 | 1,325, 798, 1,795 |
| **All three** | 163, 131, 137 | 169, 162, 154 | 252, 240, 253 | 382, 351, 361 | 1,144, 918, 1,515 |

The second row also has three small changes that were not measured apart: a node's load counts in fractions of a core, a probe reads up to 8 blocks itself, and a node's slices share one compiled job.

**The audit record** is worth about 100 ms. The node gives out nothing, not even an error, until the record is stored. The search only has to know of that hold: it must not take it for
[a client that has stopped reading](bugs/audit_wait_ends_aggregates.md), nor show its count of lines in `spoor query list`, which would be an answer with no record. Nor are its bytes added to the metrics of queries until then.

**A slice for each router** is worth 25 to 45 ms, and costs 1 to 6 ms of CPU. An earlier trial lost under overload, and we suspected that each slice decoded the job anew; hence the shared one.
The simulated overload tests pass, but a real overload was not run again. The first router's answer would start a large hunt in the quick lane, so the lane goes by the share of segments named so far.

**Cutting the probes for one round shows no gain** on 20 cores once routers answer singly, and may lose on 10,000 lines. It stays for wider clusters, where the rule before it would ask for about 160 slices,
over the 100 that a coordinator runs without relays. That is calculated, and is the first thing to check on twelve machines.

**A first page** probed 1/256 of the blocks, then 16 times that, and so on, since it could not tell a rare indicator from a common word. The routers can: if a share p of the segments is named, each has
about −ln(1−p)/p lines. On simulated time with 30 ms a read, 100 of 300 lines took 310 ms, and now take under 155, where the whole answer takes 124. An indicator that fills a few weeks and is absent from the rest
is probed in up to 250 segments for a page of 200, where a few would do.

**The coordinator's own work** was about a seventh of a small hunt's CPU in a profile, mostly a lookup in the snapshot for each segment. At 38,000 segments it walked them all about eight times, in 36 ms.
Snapshots and queries now share each router's members as one group (`segment_groups.rs`), and a commit remakes only the groups that it touches.

**An absent IPv6 address** started a second search, for a hint that `2001:db8::1` is the start of `2001:db8::1:7`. The index barely narrows that search, so it is now made only where the range has at most 256 MiB of logs.

## Beside 0.3.0

0689b5b1 also has the changes to [the store's waits](store-waits.md), [its CPU](store-cpu.md) and [sections](line-cpu.md), but not [the filters](fresh-segments.md). Each cell has three runs of 25 s at the peak,
in turn, on five nodes. A run has 330 hunts, of which two to four find 10,000 lines. The last two columns always ran after the second, with the same hunts.

| Seconds | 7c251b2 | 0689b5b1 | With scans' workers under `SCHED_IDLE` | With no scans or sweep |
|---|--:|--:|--:|--:|
| First-time hunts: p50 | 0.37, 0.39, 0.37 | 0.21, 0.22, 0.22 | 0.21, 0.22, 0.21 | 0.21, 0.20, 0.21 |
| The same: p99 | 2.4, 2.6, 2.8 | 1.8, 2.9, 1.7 | 1.1, 2.6, 1.6 | 0.84, 1.6, 1.1 |
| Nothing found: p99 | 1.2, 2.0, 1.2 | 0.33, 0.69, 0.30 | 0.48, 0.49, 0.30 | 0.40, 0.49, 0.35 |
| 10,000 lines: p50 | 5.2, 3.0, 3.7 | 3.0, 3.8, 3.1 | 2.4, 3.3, 2.1 | 1.6, 1.5, 1.7 |
| Alerts: p99 | 16, 15, 5.5 | 4.2, 7.3, 6.2 | 4.3, 4.2, 3.5 | 3.0, 2.9, 3.0 |
| The slowest sweep | 12, 9.9, 8.5 | 9.5, 8.7, 6.9 | 13, 14, 12 | |

**Scans double a large hunt's wait**, although they are far nicer. `SCHED_IDLE`, set from outside with `chrt`, wins back a quarter to two thirds of that. It is not built in: beside a backfill it would leave
scans a tenth of the processor, and a process cannot leave that class without privileges. Holding scans' reads back only while a large hunt runs is untried.

## What is left

At the peak these five nodes were 90% busy. First-time hunts went from a p50 of 527, 373 and 996 ms to 250, 229 and 257. But 10,000 lines still took 2.4 to 3.7 s there, and that is the p99.

The page counts its matches only after its lines have come.
