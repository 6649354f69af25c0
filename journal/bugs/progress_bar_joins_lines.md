# A progress bar made the rest of a log one record

**Found by** a tester of clients and their logs, a model.

**Showed.** After 2,000 updates with CR, 51 lines gave 1 alert of 50.

**Cause.** A head with no LF made CR the only line end of the file.

**Fix.** In the third edition LF ends a line in such a file too.

**Cost.** Files with CR alone are framed without the short cut for plain lines.

**Regression.** A tester of the fixes, a model, found that an LF in a quoted cell then cut its row. The check for stray quotes split at CR alone, and so took the row for a whole line. It now splits at both. Test: `a_line_feed_in_a_quoted_cell_ends_no_row_of_a_table_with_returns`.

**An early LF.** A table of CR line ends with an LF in its first 64 KiB was split only at LF. CR now ends its lines if its header and first row end so. Choosing the more frequent end would let a client's CRs split the lines of an ordinary log, so text that is no table is still split only at LF: its bytes are those of one line with a client's CRs. Tests: `an_early_line_feed_joins_no_rows_that_end_in_returns` and `returns_in_a_logs_first_line_split_no_line`.

**Tests.** `a_line_feed_ends_a_line_after_any_number_of_returns` in `records/tests/reading/mixed_files.rs`.

**Second regression.** A tester of the fixes, a model, found that a meter with a row of names, redrawn by CR, then made a table of the log under it, with 0 alerts of 5. A line between LFs that is no row, is in no quotes, and has a time or fields now shows the file to be a log. Tests: `a_logs_first_lines_make_no_table_of_it` and, against overreach, `a_table_with_returns_may_quote_a_log_and_go_on_with_line_feeds`.

Text that is no table [is a look-alike](early_line_feed_joins_lines.md).
