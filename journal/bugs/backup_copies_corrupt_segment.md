# A corrupt segment was backed up as whole

**Found by** the review of known issues (a model).

**How it showed.** The backup exited with 0, and later ones pruned the sound copy.

**Cause.** Only the catalog's objects were checked.

**Fix.** Each new segment, blob and batch of alerts is read back from the backup and checked. One that fails is copied again if the index's is sound, and else named, with exit code 3. Checking the origin instead would miss a bad read, and what format 4 has copied. It costs one more read of all that is copied. Audit records have no checksum.

**Test.** `a_corrupt_segment_is_copied_and_named_until_it_is_mended_though_backups_are_cut_short` in `crates/backup/tests/backup.rs`. `a_backup_names_corrupt_blobs_and_alerts_and_does_not_count_as_whole` in `crates/cli/tests/operation/backup.rs`.
