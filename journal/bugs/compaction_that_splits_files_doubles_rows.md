# A compaction that split files, or was undone, doubled rows

**Found by** the reviewer of known issues (a model).

**How it showed.** Rows doubled if one Parquet file was spread over two, and paged again if a compacted file was deleted before its parts.

**Cause.** Only whole files were taken, and an object was compared only if it opened like another.

**Fix.** The first row of each new Parquet file is hunted in the index. If two or more files of its folder have all its rows, it takes them and leaves rests. Spent parts take their rows back once no file shows them.

A rewrite of a single file has [its own entry](split_parquet_file_doubles_rows.md).

**Test.** `a_compaction_that_spreads_a_file_over_several_shows_its_rows_once_in_either_order` and `the_parts_of_a_compacted_file_that_is_deleted_do_not_alert_again` in `indexer/tests/histories/rewrites.rs`.

**Cost.** One hunt for each new Parquet object.
