# Expired alerts never left a backup

**Found by** the tester of backups (a model).

**How it showed.** One withheld historical alert kept all later ones.

**Cause.** The clean-up stopped at the first batch that had not expired.

**Fix.** It goes on to the last expired batch, and the manifest keeps the stretches that it passed over.

**Test.** `an_alert_that_does_not_expire_keeps_no_later_one_in_the_backup` in `crates/backup/tests/backup.rs`.
