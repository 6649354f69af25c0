# An alert cursor skipped alerts after a restore

**Found by** a tester of the operator's tools (a model).

**How it showed.** A program that polled never saw the alerts whose places were used again.

**Cause.** A cursor was a bare place.

**Fix.** The cursor of an alert from after a restore starts with that restore's number. One from the lost history goes on from where the two parted, and such a range is refused.

**Test.** `an_alerts_cursor_from_after_the_backup_skips_nothing_after_the_restore` in `crates/cli/tests/operation/backup.rs`.
