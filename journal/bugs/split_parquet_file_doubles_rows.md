# Splitting one Parquet file doubled its rows

**Found by** the reviewer of known issues (a model).

**How it showed.** One file was rewritten as two, and every row alerted again. So did parts that were read after their compacted file.

**Cause.** Each piece by itself looks like another writer's file that repeats some rows.

**Fix.** A piece reads the unread files beside it. If together they have each row of the old file once and nothing else, it takes its share. A file that is thinned or has a changed row is a look-alike of another writer's. It stands for files that are in a backfill or indexed at once, which are not compared, and for a compacted file whose first row is still unread. Making that one wait was tried, and did nothing, since only its first row is hunted.

**Test.** `a_parquet_file_that_is_split_shows_its_rows_once` and `a_compacted_file_that_is_read_before_its_parts_shows_their_rows_once` in `indexer/tests/histories/rewrites.rs`; `known_issue_a_table_that_was_compacted_before_its_source_was_added_doubles` in `indexer/tests/indexing/lookalikes.rs`.

**Cost.** While a file whose rows are all in one other waits, each look lists its folder and reads up to 64 files.
