# With copies, a compressed log's lines were shown twice

**How it showed.** With `--copy always`, a hunt gave each line from the copy of the deleted name and from the `.gz`.

**Cause.** As in [compressed_rotation_doubles_lines](compressed_rotation_doubles_lines.md).

**Fix.** Taking over a [stream](../streams.md) hides the old holder, copy and all.

**Test.** `a_compressed_log_takes_the_place_of_the_deleted_one_with_or_without_copies` in
`crates/indexer/tests/indexing/streams.rs`.
