# Counting spills

**Problem.** Past its memory, counting forgot matches, so a crowd of groups could push an attacker's count out.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How a group comes back | Idle groups are stored whole, in pages of 32 MiB. A directory of key hashes stays in memory, and a group with new matches is not judged until its page has been read | Reading the stored matches again, which costs a day's matches in every round of a flood, and cannot time a window that waits |
| Changing a page | Never. Taking a group out of the directory makes its copy stale, and a page that is half stale is taken back whole | Rewriting, which makes each read a write. Shards by hash, which mix busy groups with idle ones |
| Windows that wait, and old matches | Each page has its earliest due time and its last use, and is read when one of them comes | |
| A rule that reads another | Closes no window until that one has been judged whole | |
| A lost page | All windows are rebuilt from the stored matches, as for a lost blob | A second copy |
| A limit | 4 GiB and 4,096 pages. Past it, matches are forgotten and the alarm fires | None: matches spread over all groups make a round read every page, and all rules share the round |

The pages are the blobs of the register `counting-pages`, which changes in the same commit as the windows.

**Costs.** A round that spills or reads a page stores all windows, and not only the changes. The directory takes about 20 bytes a group beside the budget.
