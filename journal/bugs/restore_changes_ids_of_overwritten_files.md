# A restore changed the IDs of files that had changed since the backup

**Found by** the independent promise check (a model).

**How it showed.** An alert came again under another ID if its key had been written twice since the backup, or its file had been begun and renamed.

**Cause.** The ID held the file's name and generation and the line's number, which depend on the versions that were read.

**Fix.** [It holds only the line, its log, and a number among equal lines](../stable-alert-ids.md). The earlier verdict that nothing could be done was wrong: it took numbering by place for the only way to keep equal lines apart.

**Test.** `crates/indexer/tests/indexing/alert_ids.rs`, and `an_object_that_was_overwritten_twice_since_the_backup_alerts_under_the_same_id` in `crates/cli/tests/operation/backup.rs`.

**Cost.** Two ledger rows for each log that alerts in a commit.
