# One value made a sound Parquet file fail

**Found by** the tester of the fixes to files and reading (a model).

**How it showed.** A user agent that ended in `PAR1PAR1` cost a file all its rows.

**Cause.** The search for a seam between joined files took in the page index, which holds values.

**Fix.** It starts after the columns' indexes.

**Test.** `a_value_in_the_page_index_is_no_seam_between_files` in `crates/records/tests/reading/parquet.rs`.
