# A mistaken line end is final for a gone file of old dates in prose

**Found by** a tester of the fixes (a model).

**How it showed.** Under a retention, 30 lines became one record with `--line-end nul`, and stayed one after the setting was put right.

**Cause.** By reading only: `dates_past_retention` goes by the earliest time, and does not know of lines that expire with their file.

**Fix.** While the file's time is within the retention, it goes by the earliest time of the other lines.

**Test.** `a_mistaken_line_end_can_be_undone_for_a_copy_of_prose` in `indexer/tests/indexing/rereading.rs`.

**Cost.** Two comparisons a record.
