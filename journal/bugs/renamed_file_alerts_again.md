# A moved file alerted again

**How it showed.** Moving a file within a local source paged for each match, under new IDs, even if it was historical.

**Cause.** A file's past was looked up by its name alone.

**Fix.** Its [stream](../streams.md) is found by its inode, a rotated name or its first line. An object that is moved in a bucket
is still a new file.

**Test.** `a_log_is_followed_to_any_name` in `crates/indexer/tests/indexing/streams.rs`.
