# A hunt's work must not grow with the load

## The problem

With [filters](fresh-segments.md), an absent hunt took 101 requests on an idle cluster, but 199 in a burst and 394 at that burst's p99. With a late store it took 862.
A trace of each request's cause showed a loop. A busy keeper missed its 50 ms, so the hunt probed that keeper's segments, which made every node busier. Segments that appeared while the snapshot
was confirmed were never filtered. Hedges were budgeted by node, so nothing bounded those of one hunt. And past 320 lookups a hunt left the quick lane.

## Options

| Option | Verdict |
|---|---|
| A longer timeout, of 2 s | Tried in that trace: the p99 fell to 273 requests. But a paused keeper then costs every hunt 2 s |
| Two keepers build each filter | Not built. It doubles their reading, which is 3 to 7% of the logs' size, all the time and for a rare fault |
| **Wait for the keeper, and ask a stand-in once its pings are late** | Built. The coordinator sends the segments' records, so the stand-in need not agree that the keeper is out. What it builds serves every hunt |
| Probe what has no filter yet | That is the arrival rate times the time of a build, for each hunt |
| **Wait for a build of one small read** | Built. It takes as long as the probe would, and all hunts share it |

A keeper answers twice: what it knows, and then what the awaited builds say. With one answer, a hunt on a cold keeper would wait for some builds and only then probe the other segments.
Keepers are asked beside the routers and not before them, so waiting for one holds up no other read.

## On simulated time

`search/tests/cluster/filters.rs`: twelve nodes, S3's latency, 100 to 250 loose segments with 50 more a second, and 60 absent hunts in 3 s. Each row is one seeded run.

| | Requests of all 60 hunts | Of the keepers | Slowest hunt, s |
|---|--:|--:|--:|
| No fault | 0 | 250 | 0.14 |
| Every call takes 60, 160 or 400 ms | 0, 0, 0 | 250, 248, 246 | 0.20, 0.33, 0.69 |
| One or two keepers answer 300 ms late | 0, 0 | 316, 364 | 0.20, 0.30 |
| One or two are cut off | 21, 35 | 314, 412 | 0.20, 0.54 |
| One or two are dead | 0, 1 | 309, 364 | 0.14, 0.12 |
| One keeper's reads hang | 32 | 270 | 0.29 |

## Reads that are late

One timeout was left. After 250 ms a keeper gave up waiting for its builds, and hunts probed. On a cluster whose store was slow for all, an absent hunt went from 18 requests to 96.
Now the keeper calls such a build *overdue* and goes on waiting, while the hunt also asks the next keeper. A build is overdue only 250 ms after the last earlier one has ended,
so a store that is steadily slow makes none so, and a keeper that hangs makes all. The same simulation:

| Requests of 60 hunts; of the keepers; slowest hunt, s | Before | Now |
|---|--:|--:|
| Every read takes 200 ms more | 142; 296; 0.51 | 0; 296; 0.39 |
| 500 ms | 1,291; 318; 0.82 | 0; 476; 0.63 |
| 1,500 ms | 3,161; 334; 3.2 | 71; 664; 2.7 |
| One keeper's reads hang | 30; 268; 0.29 | 0; 295; 0.33 |
| Two keepers' | 78; 280; 0.29 | 0; 385; 0.34 |

A keeper behind a narrow link also keeps ending builds, and held a hunt for 1.01 s. So any build is overdue after 600 ms, which came after the table and makes four keepers build each filter in a store that slow.
A store that turns slow all at once looks like a hang until its first reply, so for that long up to four keepers build each filter. Stopping at one stand-in would spare that, but two hung keepers would then cost every hunt 3 s.

## What still grows

A segment whose keys take over 2 MiB is probed until its filter is built, so a keeper that falls behind costs each hunt those few.
Such probes do not count towards a hunt's lane, up to 320 of them. A hunt hedges at most a fifth of its reads on each node, plus eight. `stats.requests` gives the causes that the trace needed a patch for.

## Thousands of sources

With 2,011 sources, a profile of absent hunts showed 9 ms in the age of each source, which took time quadratic in their number, 8 ms in selecting them, and 2 ms in looking up their backfills.
The age is now one lookup, hunts with the same scope share their sources' records while those are unchanged, and backfills are read in one pass.

| CPU of the coordinator for an absent hunt, less what it uses idle; 300 hunts a run | 11 sources | 2,011 |
|---|--:|--:|
| Before, at a load of 90 on 32 cores, ms | 12.5 | 32.3 |
| After, with the catalog's index of sources too, at a load of 190 to 245 | 10.6 | 26.9, 24.4 |

The runs were not alternated and the load differs, so this shows only that sources still cost a hunt about 15 ms. A profile of a burst found a dozen walks, none over a fifteenth of it. Three changes removed them.

- **Jobs share one list of sources.** It is for all time, and a job narrows a source to its range when it first needs it. Keying the list by range would have helped no hunt of "the last 30 days". The job names the list by its digest, and a node fetches it once.
- **The catalog knows the unusual sources**, which may owe a gap or a warning, and has a stamp that only changes of settings and bounds renew. Caching for each snapshot was not built: a node sees more commits than hunts.
  The test of "usual" names every field of a source's state, so a new one cannot be forgotten in silence. The lag is ranked once for each report, since all lags grow alike in between.
- **Members are chosen by sets of bits**, one for each source of a router. At true size a segment names every source, so a hunt in one source would have made 76 million look-ups (calculated).

A hint for absent addresses also explained the query, which walked every segment and confirmed the snapshot a second time.

Three nodes of four cores held 35,150 segments and 2,013 sources. The builds ran alternately, three times each, at a load of 40 to 135 on 32 shared cores. Every answer was right.

| CPU of an absent hunt, less what the nodes use idle; 400 hunts a run, ms | Before | Now |
|---|--:|--:|
| A hash | 14.7, 16.4, 16.0 | 4.4, 4.3, 4.7 |
| An address | 23.1, 24.7, 23.7 | 3.8, 4.0, 4.7 |
| A hash in seven months | 26.2, 24.3, 24.1 | 3.8, 4.9, 3.7 |
| In one source | 15.6, 18.4, 18.6 | 6.0, 5.2, 5.1 |
| The same hash again | 11.3, 8.2, 10.7 | 1.0, 0.4, 1.0 |

A caller who is limited to some sources still walks all of them twice, and so does a query with `@source`. A scan's estimate walks all segments.

## A burst

The same nodes took 100 small notified files a second, and bursts of 500 absent hunts from one token, which is twelve times the large estate's burst for each node. The store had TLS, S3's latency and 1% errors.

| | Target | Before | Now |
|---|--:|--:|--:|
| Requests in a burst: p50 | 40 | 12, 14, 12 | 15, 13, 15 |
| p99 | 100 | 30, 28, 28 | 26, 25, 36 |
| Most, of about 800 | | 93, 37, 165 | 33, 160, 103 |
| The burst's p99, s | | 2.5, 3.5, 2.6 | 1.7, 1.1, 3.3 |
| The p99 of another token's 120 hunts, s | 1 | 1.3, 2.4, 1.1 | 0.9, 0.6, 2.1 |

The requests are well within their targets. The waits follow the machine's load as much as the build, so only a cluster can say whether analysts keep their second.

## Width

A hunt for 10,000 lines that asked for 5,000 workers did not fit in 40 GB, since a worker takes 6.8 MB, of which 1.7 are the program's relocations. Turning huge pages off changed nothing.
Asking for fewer did not help at first: 2,000 became 5,818 processes on nodes with slots for 2,048. On starved cores pings are late, so slices were tried again, and a worker that had finished was
never used again for the same wave. A node now shares processes once it has as many as slots.

With that, ten nodes with slots for 3,840 were asked for 5,000, over 35,100 routed segments and plain HTTP. They shared 16 cores at a load of over 200, so the waits say nothing of a cluster.
They kept 4,200 to 4,270 processes in 20 GB, and 2,600 to 2,800 of those gave an outcome.

| Two runs each | Answers | Seconds | Retried slices | Requests |
|---|---|--:|--:|--:|
| No fault | Equal | 21, 16 | 10,200, 13,700 | 77,000, 58,000 |
| 0.5% of the workers killed, 2% paused | Equal to those | 24, 14 | 15,700, 12,900 | 92,000, 51,000 |

**The retries were not bounded.** A slice on a node that was silent, or whose pings were late, was sent again outside the budget of hedges, and on starved machines all nodes are so by turns. They [now are](slow-nodes.md#starved-nodes).
