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

## What still grows

A segment whose keys take over 2 MiB is probed until its filter is built, so a keeper that falls behind costs each hunt those few. A keeper that answers pings while its reads hang is not replaced, and its new segments are probed.
Such probes do not count towards a hunt's lane, up to 320 of them. A hunt hedges at most a fifth of its reads on each node, plus eight. `stats.requests` gives the causes that the trace needed a patch for.

## Thousands of sources

With 2,011 sources, a profile of absent hunts showed 9 ms in the age of each source, which took time quadratic in their number, 8 ms in selecting them, and 2 ms in looking up their backfills.
The age is now one lookup, hunts with the same scope share their sources' records while those are unchanged, and backfills are read in one pass.

| CPU of the coordinator for an absent hunt, less what it uses idle; 300 hunts a run | 11 sources | 2,011 |
|---|--:|--:|
| Before, at a load of 90 on 32 cores, ms | 12.5 | 32.3 |
| After, with the catalog's index of sources too, at a load of 190 to 245 | 10.6 | 26.9, 24.4 |

The runs were not alternated and the load differs, so this shows only that sources still cost a hunt about 15 ms. **It still walks them all**: for the lag, the gaps and the warnings, and to encode and decode the job.
A job that names a shared list of sources would take a new call between nodes.
