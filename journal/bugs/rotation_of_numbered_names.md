# A log whose own name ends in a number alerted again when rotated

**How it showed.** `worker-20.log` to `worker-20-2026-03-01.log`, for one.

**Cause.** Only the longest stamp was taken off a name.

**Fix.** A renamed file is found by its inode. For copies and compressed files, every possible stamp is tried.

**Test.** `a_log_is_followed_to_any_name` in `crates/indexer/tests/indexing/streams.rs`.
