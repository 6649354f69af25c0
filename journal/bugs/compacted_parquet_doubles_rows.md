# Compaction doubled the rows of a table

**Found by** the reviewer of known issues (a model).

**Showed.** Two Parquet files were rewritten as one, and every row alerted again.

**Cause.** A file could take the lines of only one unrelated text, and only once that was gone.

**Fix.** A new file that has found one of its parts looks for the others in that folder, and takes each that it has all of. A Parquet file does so while they are still there. That needs no table's log, so it holds for `cat` too. Rows still double if one file is spread over several, if the new file starts with no old one's first row, or in a backfill.

**Test.** `rows_that_are_compacted_twice_are_shown_once_before_and_after_their_old_files_go` in `indexer/tests/histories/rewrites.rs`.
