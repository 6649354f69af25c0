# A bucket that throttles only some prefixes

**Problem.** S3's limits are by partition, which may be the whole bucket or one prefix, and the reply is the same. [One rate for a bucket](throttling.md)
suits the first kind. Under the second, [sound sources waited for a minute](bugs/throttled_source_stops_its_buckets_other_sources.md).

## Options

Only the last was built. The others were reasoned about.

| Option | Fault |
|---|---|
| The indexer does not count time in the queue as silence | The sound source is no longer blamed, but still waits |
| Retries have a rate of their own | The refused first tries alone bring the common rate down |
| A rate for each source | Under a limit on the bucket, each source has its own first burst and least rate. Each must also earn its own trust, which slows calm hunts |
| One second rate for all refused sources | One stray refusal puts a sound source behind a throttled one |
| **The refused prefix keeps the rate, and the others go on at a copy** | Chosen |

While nothing is refused there is one gate, as before. A lone prefix keeps its gate with its queue and all that it has learnt, so it is paced as before too.
A prefix joins the gate at which it was first refused, so those that run into a bucket's limit in one burst share a rate. It goes back to the common gate
once only others have been refused at its own for 5 s, or once its gate has been idle for so long. Going back after 5 s with no refusal at all would be wrong:
a scan at its least rate is refused less often than that, and would start from the top each time.

Whether the bucket is down is still judged over all prefixes. Otherwise an unlucky source of a bucket that throttles hard could be given up.

## Figures

Simulated (`cargo test -p spoor-store --lib prefixes -- --nocapture`). "Before" gives all sources the same prefix.

| The longest wait of a sound prefix beside | Before | After |
|---|--:|--:|
| One prefix that is always refused | 47 s | 48 ms |
| One of which a fifth is | 3.9 s | 49 ms |
| Two that always are | 60 s | 49 ms |
| Twenty that always are | Fails | 49 ms |

Under a limit on the whole bucket, as multiples of the least. Each cell has prefixes read in turn, and then one after the other.

| Prefixes, limit | Requests before | After | Time before | After |
|---|--:|--:|--:|--:|
| 2, 20 | 1.33 | 1.33, 1.34 | 1.20 | 1.20, 1.19 |
| 10, 500 | 1.11 | 1.11, 1.15 | 1.15 | 1.21, 1.34 |
| 100, 20 | 1.29 | 1.35, 1.42 | 1.24 | 1.23, 1.17 |
| 100, 500 | 1.11 | 1.14, 1.32 | 1.15 | 1.05, 1.33 |
| 1,000, 100 | 1.14 | 1.28, 1.26 | 1.17 | 1.03, 1.03 |

## What is left

- The unit is a source's prefix. Refused objects still slow the sound objects of their own source, and of another source with the same URL.
- A sound source that is refused once in the very burst in which a neighbour's throttling begins shares that neighbour's rate for about 5 s.
- The first refusal of each prefix lowers the common rate, by up to half.
