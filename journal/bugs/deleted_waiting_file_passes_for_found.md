# A deleted waiting file leaves no gap if other files have its samples

**Found by** the tester of changing files (a model). It is a regression of [judging a waiting file by its lines](../fate-of-waiting-files.md).

**How it showed.** A hunt for a line that only it had was complete and empty, in three cases.

**Cause.** An earlier text vouched for a compressed file of which only the start was sampled. Lines that share 2 KiB hash alike. And `messages` can have every sampled line of `syslog.1`, but not all.

**Fix.** No earlier text vouches for a file whose end was not seen, and a file of such long lines goes by its first 4 KiB again. **The third case stands.** Refusing files of unrelated names would make a false gap of a log that is appended to one. A hash of all the lines that were seen would tell, and has not been tried.

**Test.** `long_lines_that_start_alike_give_no_glimpse` and `known_issue_a_log_with_most_lines_of_another_is_not_its_heir`. The first case has none.

**Cost.** A large compressed copy of a log that was read is a gap if it is dropped while it waits.
