# A text log was taken for a table

**Showed.** Cassandra's lines lost their pairs and times, and the first ones were no records.

**Cause.** The comma before the milliseconds made two cells that looked like names.

**Fix.** A line whose time follows a level or has such a comma is a log's, and a cell that holds a time is no name.

**Test.** `a_log_whose_lines_start_with_a_level_is_no_table` in `records/tests/reading/own_records.rs`.
