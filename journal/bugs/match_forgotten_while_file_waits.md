# A match was forgotten while a file that belonged with it waited

**Showed.** Found by reading: a match went after its span and a day, though a file may wait longer, and evictions after the span
and an hour were not counted.

**Cause.** Forgetting went by the stopwatch alone.

**Fix.** The day counts from when every file that had landed was read, and every eviction is counted. What ages out leaves a mark,
as evictions do.

**Test.** `a_match_is_remembered_for_as_long_as_a_file_is_pending`, in `crates/alerts/tests/alerts/counting/cases.rs`.
