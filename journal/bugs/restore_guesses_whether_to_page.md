# A restore guessed whether to page

**Found by** the tester of backups (a model).

**How it showed.** A restore that could not see its original, which had been moved, paged the real destinations. A recovery from a trial's backup stayed a trial, and held its alerts.

**Cause.** [The first fix](trial_restore_pages_real_destinations.md) looked for the original. One that was lost and one that runs elsewhere both leave an empty place.

**Fix.** A backup with a destination or a queue is restored only with `--take-over` or `--trial`. Neither the backup's own state nor a look at the original overrules that.
Holding by default would silence a recovery that follows an older runbook; a refusal is seen at once. A copy by other tools passes through no command, so it is still judged by that look.

**Test.** `a_restore_that_would_page_or_read_a_queue_must_be_told_whether_to` and `a_recovery_from_the_backup_of_a_trial_that_still_runs_sends_its_alerts` in `crates/cli/tests/operation/backup.rs`.

**Cost.** Scripts that restore need one more option.
