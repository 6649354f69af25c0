# Finding spilled groups

**Problem.** [Counting](counting-in-shards.md) all but stopped past about 50 million groups a span in 512 MiB. The target is 100 million.

**The floor.** Ruling a group out takes about four bytes a piece and one miss of the cache. A piece that is needed takes about 25 bytes to read.

| Cause | Now |
|---|---|
| The pages' keys were dropped at a third of the memory, while groups, seventy times as large, kept the rest. From then on one group near its threshold had every such page read | Tables that are in use borrow up to three quarters of the groups' memory |
| A question asked each page of the span, unless a sketch answered, which could not be made anew without the keys | Up to 256 pages share a hash table. The sketch is gone |
| A page was read and inflated whole for one group | Blocks of 4 KiB, read by range |

## One format

| Option | Verdict |
|---|---|
| A stored directory before the blocks, as in `74140635` | A second format, to be written only under format 6 |
| **Cut the old bytes into many zstd frames** | Chosen. 0.4.0 inflates a row of frames as one, so nothing waits for the upgrade. A page is read whole before it joins the index, which also shows where its frames lie. Old pages are read whole, as before |
| Lots, which lay together the pieces whose windows close together | Left out. 0.4.0 searches a page by hash, so they need the second format. In `74140635` they gained no CPU time |
| Pages of narrow ranges of hashes | Random groups still touch them all |

## Results

The example `counting`, in thousands of matches a CPU second. Release builds without LTO, on a shared machine at loads of 50 to 190. Each is one run.
Runs that ended had their alerts checked by brute force, and all were right.

| `>= 4` in an hour, in 64 MiB | | | | |
|---|--:|--:|--:|--:|
| Millions of groups | 1.8 | 5.3 | 7.0 | 12 |
| Which in 512 MiB would be, by extrapolation | 14 | 42 | 56 | 96 |
| Before | 186 | 124 | 36 | stopped |
| Now | 195 | 158 | 157 | 147 |

| In 512 MiB | Before | Now |
|---|---|---|
| `>= 5` in 10 minutes, of 100 million groups, at 6, 36 and 60 million matches | 143, 68; stopped before 42 million | 126, 90, 77 |
| `>= 1000`, every group new, at 11, 54 and 76 million groups | 156, 123, 127; 118 at 97 million | 148, 107, 100; 99 at 86 million, where the run was ended |
| `= 6` in a minute, of 20 million groups, at 14, 18 and 20 million matches | 79, 39, 23 | 86, 51, 42 |
| `>= 1000` in 10 minutes, of 100,000 groups, which fit; three runs | 179, 188, 171 | 186, 179, 172 |

In the first row the earlier code had its store on a disk, and read 1,400 bytes a match at 36 million.

**A wrong guess.** We expected the second row to stall, since it once had. It no longer did: while no group nears its threshold, the sketch answers without the keys.
There the index costs up to a fifth, in misses of the cache. Those runs predate touching all tables before searching one, which gained 3% in 64 MiB, within the noise.

## What is not level

- The tables fill their memory at about 130 million pieces in 512 MiB, by calculation. Past that, pages are read whole again and again. A group has a piece for each time that it was spilled.
- A group that may meet its threshold costs a request for each of its pieces. The first row made 5,000 for a million matches at its end, and 300 at its start.
- Windows that wait need all their matches, from pages all over the span. Neither run of the third row had closed its last windows five minutes later.
