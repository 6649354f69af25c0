# A rotation hid saved lines from complete answers

**How it showed.** For seconds after a rotation, a line that had long been searchable was missing, with no gap.

**Cause.** The new, small log replaced the old entry long before the large rotated file was indexed.

**Fix.** The old entry is displaced and stays as a deleted file does, until the rotated file takes its [stream](../streams.md).

**Test.** `a_rotated_log_is_counted_meanwhile_and_is_not_refused_for_the_new_ones_alerts` in
`crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** Times cannot tell every rotation from a rewrite, since some logs have none. So the folder is searched
for the old text too.
