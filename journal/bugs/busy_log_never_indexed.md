# Some logs that never stand still were never indexed

**How it showed.** After `copytruncate` without `O_APPEND`, after a clock was set back, with gzip, or with no newlines, the file
was stale for ever.

**Cause.** A growing file had to end in a newline within its last 64 KiB, look undamaged, and be dated no earlier than its entry.

**Fix.** A local file is read in the version that it has when its job starts. Framing, not a newline, says where its last whole
record ends. Leading zeros are skipped, and damage at the end of a file that grew meanwhile only means that it is unfinished.

**Test.** `a_log_that_never_stands_still_is_indexed_whatever_its_kind` in `crates/indexer/tests/indexing/streams.rs`.
