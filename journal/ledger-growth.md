# The ledger and the snapshot at ten times Harborline

The snapshot holds at 38,000 segments. **The ledger does not hold at 10 billion files**, and is not changed yet.
All runs were single ones, of a development build on a busy machine.

## The snapshot

`catalog-bench ledger --files N --segments M`, with 100 files of 100 sources in each segment:

| Segments | 3,800 | 38,000 |
|---|--:|--:|
| An empty node is ready, ms | 224 | 414 |
| A commit, at 23 a second: p50 and p99, ms | 196, 386 | 197, 383 |
| The leader is killed, to the next commit, s | 3.2 | 3.4 |

Segments that each name 2,000 sources would add 300 MB, by calculation.

## The ledger

No compaction takes over 128 million rows, since it starts again when the leader changes. So beyond that the runs grow in proportion to the files, and each look-up asks every run.
These counts are from a copy of the policy in Python, at one row a file:

| | 1 billion | 10 billion |
|---|--:|--:|
| Runs; those over 20 million rows | 16; 11 | 110; 105 |
| The same with no limit | 11; 5 | 16; 7 |
| Times that a row is written again, with the limit and without | 3.7; 4.4 | 3.7; 6.2 |

A new file needs its source's partition of each large run, about 28 kB in memory. For 2,000 sources that is 56 MB a run, and the cache has 192 MB.

`catalog-bench ledger --model --files 1000000 --segments 3800` stands for a billion files in 2,000 sources. The limit is a constant, which was divided by 1,000 for the first column.

| | With the limit | Without |
|---|--:|--:|
| Reads to look up a new file | 10.0 | 0 |
| A commit's p50, ms | 225 | 144 |

The 0 is probably the best moment, just after everything was merged. Extrapolated from the large runs, 10 billion files take about 100 reads for each look-up, or 35,000 a second
on the leader at 350 files a second. With no limit it would be about 7. The model of 10 billion did not finish loading in either form, in 13 and 17 minutes.

## Options, none built

| Option | For | Against |
|---|---|---|
| Let the limit grow with the time that the leader has led | A few lines, and no new format | The largest merges take hours, and an outage of the store restarts them |
| Merge old runs by range of keys, so that a key lies in one of them | Short jobs, and one large run for each look-up | The head must name each run's bounds |
| Keep each source's last key in a run's index | No read for a new file that sorts last | Nothing for a source of many accounts |
