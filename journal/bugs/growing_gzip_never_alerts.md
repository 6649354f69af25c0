# A gzip log that never paused never alerted

**How it showed.** No rule fired until the writer stopped.

**Cause.** The end of a growing gzip file looks damaged, so the version was put back.

**Fix.** Its whole records are indexed, as in [busy_log_never_indexed](busy_log_never_indexed.md).

**Test.** `a_log_that_never_stands_still_is_indexed_whatever_its_kind` in `crates/indexer/tests/indexing/streams.rs`.
