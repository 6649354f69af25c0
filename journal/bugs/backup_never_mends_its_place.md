# A backup never noticed that its place had lost alerts

**Found by** a tester of the operator's tools (a model).

**How it showed.** Backups and the restore exited with 0, and the alerts were lost.

**Cause.** What was once copied was never looked at again.

**Fix.** A restore names what the ledger has and the backup lacks. Each backup checks the next 1,024 old batches and 16 audit folders, which costs as many requests.

**Test.** `alerts_and_audit_records_that_a_backup_has_lost_are_copied_again` in `crates/cli/tests/operation/backup.rs`.
