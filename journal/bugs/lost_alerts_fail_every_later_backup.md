# One lost batch of alerts kept an old backup for ever

**Found by** a tester of the operator's tools (a model).

**How it showed.** Erased lines never left the backup.

**Cause.** The last whole backup was always kept, though it has none of the lost alerts either.

**Fix.** It goes once two backups in a row lack only the same alerts. They still exit with 3.

**Test.** `alerts_that_no_backup_has_do_not_keep_an_old_one_for_ever` in `crates/backup/tests/backup.rs`.
