# A small log without line feeds alerted twice after a rotation by copy

**Found by** a tester of the fixes, a model.

**How it showed.** A log with CR line ends, or JSON objects back to back, grew and was copied away before it was read again: 12 alerts for 9 lines.

**Cause.** A copy is found by its first line. That was all the text up to 4 KiB, so it changed as the log grew.

**Fix.** A CR ends the first line too, and a text that is all one line is looked for by its log's name, as one of a single record is.

**Test.** `a_small_log_without_line_feeds_that_grows_and_is_copied_away_alerts_once_for_each_line` in `crates/indexer/tests/indexing/streams.rs`.
