# An early LF joins the lines of a log that ends them with CR

**Found by** the compiler of the list of known bugs (a model).

**How it showed.** `user=ann\ruser=bob\nuser=eve\r` gave two records.

**Cause.** One LF in the head settles the line end, since [a client can write CRs](progress_bar_joins_lines.md).

**Tried and undone.** In c7210065 CR ended lines too if CRs were the many and either ended the file or went on alone for 64 KiB. But a growing log's last byte changes with each write.
The tester of the fixes to answers and reading (a model) found that a log of LFs was read anew with CRs whenever it ended in a progress bar, and for good after a bar of 64 KiB.
A saved line with a CR was cut up, so a search that had found it was empty and complete. Eleven lines gave 51 alerts.

That is worse than the bug, which stands. `--line-end` chooses. A fix must give the same verdict at each length of a growing file.

**Test.** In `records/tests/reading/fourth_edition.rs`: `known_issue_early_line_feed_joins_lines` and, against the regression, `a_log_that_ends_in_a_progress_bar_keeps_its_line_feeds`.
