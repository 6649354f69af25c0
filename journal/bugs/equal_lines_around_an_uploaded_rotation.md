# Equal lines around an uploaded rotation

**Found by** a tester of indexing, a model.

**How it showed.** A log ends with equal requests in the seconds `0 0 1 1`, and the next starts `0 1 1 2`. It overwrites the first in a bucket, which is then uploaded as `access.log.1`.
Three lines never alerted, and answers stayed partial although every line was there.

**Cause.** The next log passes for an export that has slid, so the old version became a failed rest. `pipeline/uploaded_rotation.rs` looked for old versions only in a source with gone files, and a failed one is not counted as such.

**Fix.** It also looks in a source with failed files. That costs such a source one range of the ledger for each log that a batch overwrites or rotates.

**Open.** The three lines do not alert. When the second file is judged, the two files are also an export and its next version, which repeats its last two seconds and must not alert again.
Only the rotated upload tells, which may come hours later. Judging the log again at that time was not tried.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `the_gap_of_an_overwritten_object_ends_when_its_whole_text_comes_under_a_rotated_name` and `known_issue_equal_lines_around_an_uploaded_rotation_do_not_alert`.
