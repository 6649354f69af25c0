# Ten shards passed their test's memory by judging a burst all at once

**Found by** a run of CI.

**How it showed.** `ten_shards_count_bursts_side_by_side_in_little_memory` allows under 80 MiB, and took 76 to 81. It failed 13 of 60 runs.

**Cause.** Each shard stayed under its tenth of the 128 MiB that needs no turn, so all held and judged their matches at once, and the peak depended on the threads. Which change had raised it to the limit was not traced.

**Fix.** Shards take turns from a quarter of that on. Sixty runs took 61 or 62 MiB.

**Test.** That test, unchanged.

**Cost.** Busy shards wait for a turn sooner. This was not timed.
