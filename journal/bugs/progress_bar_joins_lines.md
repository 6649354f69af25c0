# A progress bar made the rest of a log one record

**Found by** a tester of clients and their logs, a model.

**Showed.** After 2,000 updates with CR, 51 lines gave 1 alert of 50.

**Cause.** A head with no LF made CR the only line end of the file.

**Fix.** In the third edition LF ends a line in such a file too.

**Cost.** Files with CR alone are framed without the short cut for plain lines.

**Tests.** `a_line_feed_ends_a_line_after_any_number_of_returns` in `records/tests/reading/mixed_files.rs`.
