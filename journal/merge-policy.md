# Which segments to merge

## The problem

Every live segment costs every hunt one request, and 2 million files a day make about 90,000 fresh
segments a day. The bounds that we set: at most 5,000 live segments after a year of 11 PB, a segment map
under 20 MB, and each index byte rewritten at most four times. 5,000 segments mean at least 2.2 TB each.
From a 15 MB file that is a factor of 150,000 in four steps, so the fan-in has to be about 20 or more.

A second problem pulls the other way. A 16 GB trial should answer an absent hunt in four requests or
fewer, but a fan-in of 32 leaves up to 31 segments in each tier.

## Options

| Policy | Rewrites from 15 MB to 2.8 TiB | Segments left in a small index |
|---|---|---|
| Merge factor 10, as in Quickwit (arithmetic) | 6 | up to 9 a tier |
| Size ratio: merge when the small ones outweigh the large one (arithmetic) | about 17 | a handful |
| Fixed calendar buckets: minute, hour, day (arithmetic) | 3, but late data reopens a bucket | one per bucket: 365 for a sparse year |
| **Four tiers left by size or count, and size-ratio folding only while a small index is quiet** (simulated) | **3.14 on average, 4 at most** | 1 to 3 |

Only the last was built; the arithmetic rules the others out.

A segment's tier is the larger of its merge count and its size class. Size alone would let tiny files
stay in one class for many merges; count alone would merge a 300 GB backfill segment four more times.

Segments are placed in time by the end of their range, capped at their arrival. The start is useless,
because one late line moves it by years; the cap stops one line from a fast clock doing the same to the end.

## Waiting in a burst

One merge pass is about an eighth of indexing's time, and a backfill of 16 GB on 32 cores wrote 7.2% of its logs' size
where 5.9% is one pass: merges began while segments still poured in, and their outputs were folded seconds later. Now a merge
that could take more waits a second for each 256 MB indexed lately, up to 30 s, and a quiet index is folded in one step
when the merges that are due would only leave it to be folded next. A fixed wait was rejected, as a trickle of two tiny
segments a second would cost every hunt 60 more requests and save nothing. The wait ends when indexing pauses, so it moves
no work out of a measurement. On the quiet machine 16 GB then wrote 6.2% for an index of 2.9%, where 0.1.0 wrote 6.8% for 2.8%;
160 GB still writes 8.4%. The wait also let more segments gather than the 128 that one merge takes, and folding the smallest 128
left the largest two alone for good. Now as few go first as leave one merge for the rest.

## The simulated year

`cargo test -p spoor-upkeep -- --nocapture` runs the real policy every 20 simulated seconds: uneven
files, 0.5% of segments up to six hours late, an hour a week at ten times the files, a day with no merging,
and ten days of backfill at the full rate, 300 days old. Merging is limited to 200 MB/s of index in each of two lanes.

| | Result | Bound |
|---|---|---|
| Logs | 11.4 PB | |
| Most live segments, outside the outage and its drain | 3,822 | 5,000 |
| Live segments as the outage ends | 88,813, drained in 2.9 hours | drains |
| Segments that a week's query touches, during the backfill | 81 | |
| Rewrites | 3.14 on average, 4 at most | 4 |
| Segment map, as stored and sent, before compression | 15.9 MB | 20 MB |

The map counts every segment with 200 sources and the objects and layout of its size: 4.2 KB on average, where a
record of 330 objects measured 3.3 KB (`index-at-size.md`). Our first guess at the record was too small. With the
6.7 KB that it then really took, the map would have been 25 MB. In memory the names are spelled out, so a node
holds about 10 KB a segment, or 39 MB (arithmetic).

The average is well under four because a merge takes all that has piled up in its tier, and the output
often skips one.

## Half an hour for real

`experiments/soak` lands 230 files of 20 lines a second in 8 sources, on four nodes of two cores, with the stand-in
store at S3's latency and 1% errors, and no notifications. One run, on a shared machine that was at times
overloaded many times over. `status` was sampled once a second.

| Minutes | Most live segments | Lag p99, s | Most memory of a node, MB | Most merge debt, segments |
|---|---|---|---|---|
| 0 to 5 | 44 | 2.1 | 182 | 34 |
| 5 to 10 | 36 | 2.4 | 286 | 33 |
| 10 to 15 | 37 | 2.8 | 334 | 33 |
| 15 to 20 | 43 | 3.0 | 228 | 34 |
| 20 to 25 | 57 | 2.8 | 336 | 33 |
| 25 to 30 | 37 | 2.7 | 230 | 33 |

Over the run, reported lag had p99 2.8 s against a bound of 10 s, and peaked at 3.6 s. Of 600 files that were hunted
from the moment they landed, the slowest was found after 2.4 s. At the end all 414,000 files, 8,280,000 lines
and 18,000 alerts were there once. Memory is the node's own process, without its search workers.

The files are tiny, so this tests counts and not bytes. Half an hour also reaches only the first two tiers.

## Small merges have their own lane

A merge of terabytes is hundreds of tasks. In one queue, fresh segments would wait behind them, and the
count of live segments would saw up and down by thousands. Each node therefore has slots for small merges
that large ones cannot take.

## One planner, and hundreds of tasks

Like every duty, planning went to the node that hashing preferred, so it moved when nodes joined. The old planner finished
its merges while the new one began the same, which after a restart of 74 nodes meant all that were due.

| Option | |
|---|---|
| The old planner cancels | Nothing runs twice at once, but a joining node throws minutes of work away |
| Claim each merge's inputs in the catalog | A second commit for every merge |
| The leader plans | It has enough to do, and a failover would cancel every merge |
| **A register names the planner, who stays until it leaves the member list** | One commit for each change of planner |

A merge had at most about 48 tasks, since each named its objects afresh and the catalog stores 14 bytes for each run of names. The last
merge of 5 TB therefore kept 20 of 560 vCPUs busy. Now the planner draws one series, and each task's first attempt takes its own stretch of it.
A second attempt draws new names, as the first may still be writing. Tasks stay at 256 MB however large the merge.

Merging 16 GB on one slot, at S3's latency, takes 28 s: about 11 s of CPU, and by the stand-in's rate 9 s of uploading. Each input
had been read in equal steps, which by arithmetic costs hundreds of round trips if one is much larger than the rest. Steps now follow the
input's size. With the near-equal inputs that we measured, that gained 2 s at most.

## Deleting without trusting a clock

Deleting an unreferenced object after some age is unsafe: a paused indexer can wake and commit it. Each
object's name therefore carries the catalog position at which its writer began. The collector first
commits a fence, after which the catalog refuses older objects, and only then deletes. A wrong clock can
make a writer upload again, and nothing worse.

The grace for retired segments first went by the leader's time stamps alone, and stopped at the first that was not
yet due. A run on ten machines, with a leader 15 minutes fast, collected almost nothing for its last 16 minutes. The
simulation had set clocks wrong too, without catching it. A segment is now also due once the collector itself has
known of its retirement for that long.

Retention is the one place where a clock must decide something lasting. The bound uses the earlier of the
node's clock and the store's, so one machine set to next year cannot expire a source.
