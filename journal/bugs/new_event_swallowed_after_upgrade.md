# After an upgrade, a new event was taken for an old match

**How it showed.** A new XML event that shared a line with an old match raised no alert.

**Cause.** The old part was bounded by the old count of records, and 0.2.0 had counted each line.

**Fix.** It is bounded by bytes: by the mark or, for a plain local log without one, by its blocks' checksums.

**Test.** `logs_that_have_no_marks_yet_grow_and_are_compressed_with_no_alert_lost_or_doubled` in
`crates/indexer/tests/indexing/streams.rs`.

**Later.** A file in a bucket, or a compressed one, was at first still bounded by the count. Its [imprint](rotation_around_an_upgrade.md) now bounds it too.
The count serves only for a file that has neither a mark nor an imprint.
