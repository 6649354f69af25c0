# A compressed log was counted twice

**How it showed.** After `dateext` and `delaycompress`, a complete count had each line twice.

**Cause.** The deleted name stayed in the index, as any deleted file does, and nothing linked it to the `.gz`.

**Fix.** The compressed file continues the [stream](../streams.md), and hides its old holder in the same commit. While both exist
it is a duplicate with no lines. Entries without marks are matched by name, size and digest.

**Test.** `a_compressed_log_takes_the_place_of_the_deleted_one_with_or_without_copies` in
`crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** Any file of the same log was first accepted as what a `.gz` was made from. The model found two
generations with equal text, of which one vanished.
