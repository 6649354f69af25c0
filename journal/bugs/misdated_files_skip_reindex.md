# Misdated files could not be brought back

**Showed.** Files that retention expired by the wrong time field were in no list, and `--time-field` did not help.

**Cause.** An expired entry was never read again.

**Fix.** It is, as historical, once its reading differs, if the file's own date is within the retention. Its old blocks lie
below the bound.

**Test.** `a_file_that_expired_by_the_wrong_time_is_read_again_with_the_right_one` in `indexer/tests/indexing/finding.rs`.
