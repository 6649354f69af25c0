# A deleted file kept the reading of the build that copied it

**How it showed.** 698e884 indexed `from 2001:db8::1:443` with `--copy always`, and the file was deleted. After the upgrade a hunt for `2001:db8::1` was complete
and missed the line, for good.

**Cause.** Only the copies of 0.1.0 and 0.2.0 were [read as a file](../reindexing.md#copies). Later ones may give a block several rows, and keep asides apart.

**Fix.** `pipeline/fetch/whole_copy.rs` joins the rows, less the sections that they share. Asides that the new reading does not meet are carried over, as are the file's digest and the word that it was cut short.

**Guessed wrongly.** That a header's line end is in the first block, as it was in 0.2.0. A comparison of 17 kinds of file, deleted and not, showed each table's first row joined to its header.

**Later.** Asides were held in memory, so a file with over 64 MiB of them was kept as it was. They are now fetched after its text and streamed, and only their hashes are held
(`a_deleted_file_with_much_text_outside_its_records_is_read_again_from_its_copy` in `indexer/tests/indexing/upgrades.rs`).

**Left.** A file stays as it was, and is counted as kept, if it has over 7 million asides or some of its rows have expired. Reading only the rest would give its lines other numbers.

**Test.** `a_deleted_file_is_indexed_again_from_its_copy_and_loses_nothing` in `crates/cli/tests/operation/stored.rs`.

**Tests of what is left.** `known_issue_partly_expired_copy_keeps_its_old_reading` and `known_issue_copy_with_millions_of_asides_keeps_its_old_reading`.
