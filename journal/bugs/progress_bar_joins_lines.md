# A progress bar made the rest of a log one record

**Found by** a tester of clients and their logs, a model.

**Showed.** After 2,000 updates with CR, 51 lines gave 1 alert of 50.

**Cause.** A head with no LF made CR the only line end of the file.

**Fix.** In the third edition LF ends a line in such a file too.

**Cost.** Files with CR alone are framed without the short cut for plain lines.

**Regression.** A tester of the fixes, a model, found that an LF in a quoted cell then cut its row. The check for stray quotes split at CR alone, and so took the row for a whole line. It now splits at both. Test: `a_line_feed_in_a_quoted_cell_ends_no_row_of_a_table_with_returns`.

**Open.** A file of CR line ends with an LF in its first 64 KiB is split only at LF: `known_issue_early_line_feed_joins_lines_that_end_in_returns`. Choosing the more frequent end would let a client's CRs split the lines of an ordinary log.

**Tests.** `a_line_feed_ends_a_line_after_any_number_of_returns` in `records/tests/reading/mixed_files.rs`.
