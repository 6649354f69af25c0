# A deleted file keeps the reading of the build that copied it

**How it showed.** 698e884 indexed `from 2001:db8::1:443` with `--copy always`, and the file was deleted. After the upgrade a hunt for `2001:db8::1` is complete
and misses the line, for good. `status` counts the file as one that could not be indexed again, and an empty answer has a hint.

**Cause.** Only the copies of 0.1.0 and 0.2.0 are [read as a file](../reindexing.md#copies). Later ones may give a block several rows, and keep asides apart.

**Open.** No fix was tried in code. `needs_its_blocks` in `pipeline/inherited.rs` could also take copies of an older reading that have one row a block and no asides.
The new entry would replace the only copy, and must keep the old one's digest and marks, so it needs tests of rotation and of compressed files first.

**Test.** `known_issue_copy_keeps_its_old_reading` in `crates/cli/tests/operation/stored.rs`.
