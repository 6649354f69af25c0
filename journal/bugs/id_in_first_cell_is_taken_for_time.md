# An ID in the first cell was taken for the time

**Found by** the tester of the fixes to files and reading (a model).

**How it showed.** `1759064000 user=bob time=...` was dated 15 months early, as sure.

**Cause.** The [fix for dates in SQL](audit_row_dated_by_its_sql.md) let a recent number in the first cell beat nearly any date.

**Fix.** It counts only if the line states no date. At first it still beat a date after a plain word, and the next tester (a model) broke that with `ID bob DATE`.

**Test.** `an_id_in_the_first_cell_does_not_beat_a_time_that_the_line_states` in `crates/records/tests/reading/fourth_edition.rs`.
