# A deleted waiting file leaves no gap if other files have its samples

**Found by** the tester of changing files (a model). It is a regression of [judging a waiting file by its lines](../fate-of-waiting-files.md).

**How it showed.** A hunt for a line that only it had was complete and empty, in three cases.

**Cause.** An earlier text vouched for a compressed file of which only the start was sampled. Lines that share 2 KiB hash alike. And `messages` can have every sampled line of `syslog.1`, but not all.

**Fix.** No earlier text vouches for a file whose end was not seen. Lines are hashed whole, and every line that was seen counts: each sample is the sum over a run of neighbours, which a search finds by a rolling sum. Refusing files of unrelated names would make a false gap of a log that is appended to one. One hash of all would make one of each skipped version of a sliding export. It stands for texts of over 16 MiB, since reading those whole would hold up the listing, and trusting no sample would make a gap of each that is compressed while it waits.

**Test.** `a_deleted_log_is_a_gap_if_the_one_beside_it_lacks_one_of_its_lines`, `any_one_line_that_is_swapped_is_missed`, `long_lines_that_start_alike_are_told_apart` and `known_issue_a_line_between_two_windows_is_missed`. The first case has none.

**Cost.** A large compressed copy of a log that was read is a gap if it is dropped while it waits. So is a log of over 72 lines that is split, sorted or interleaved (`known_issue_a_long_log_is_found_in_its_halves`). A listing reads up to 64 MiB more a page, and a note is up to four times as long.
