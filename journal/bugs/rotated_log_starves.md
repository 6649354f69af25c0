# A rotated file was never committed while the new log alerted

**How it showed.** A large rotated file's last matches never alerted, and its lines were missing.

**Cause.** All files of a log shared one list of alert batches, and a commit was refused if that had grown.

**Fix.** Only files of one [stream](../streams.md) conflict now. The list is only read, for entries of earlier releases.

**Test.** `a_rotated_log_is_counted_meanwhile_and_is_not_refused_for_the_new_ones_alerts` in
`crates/indexer/tests/indexing/streams.rs`.
