# Counting spills

**Problem.** Past its memory, counting forgot matches, so a crowd of groups could push an attacker's count out.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How a group comes back | Idle groups are stored whole, in pages of 32 MiB. A directory of key hashes stays in memory, and a group with new matches is not judged until its page has been read | Reading the stored matches again, which costs a day's matches in every round of a flood, and cannot time a window that waits |
| Changing a page | Never. Taking a group out of the directory makes its copy stale, and a page that is half stale is taken back whole | Rewriting, which makes each read a write. Shards by hash, which mix busy groups with idle ones |
| Windows that wait, and old matches | Each page has its earliest due time and its last use, and is read when one of them comes | |
| A rule that reads another | Closes no window until that one has been judged whole. Its thresholds wait too, unless its new matches fill their share of 128 MiB | Judging thresholds on what has come: seed 70098 gave a historical alert and then a live one for one sequence |
| A lost page | All windows are rebuilt from the stored matches, as for a lost blob | A second copy |
| A limit | 4 GiB and 4,096 pages. Past it, matches are forgotten and the alarm fires | None: matches spread over all groups make a round read every page, and all rules share the round |

The pages are the blobs of the register `counting-pages`, which changes in the same commit as the windows.

**Costs.** A round that spills or reads a page stores all windows, and not only the changes. The directory takes about 20 bytes a group beside the budget.

| 3 million groups, 512 MiB, debug build on a busy machine | Before | After |
|---|---|---|
| Counting the crowd | 15 s | 21 s |
| Alerts, of 2,000 that were due | 1,126 | 2,000 |
| A file whose matches lie in every page | 0.9 s | 3.7 s |
| Peak memory | 896 MB | 996 MB |

The directory and the limit were later [replaced](counting-never-forgets.md).
