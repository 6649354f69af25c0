# Nodes of format 4 sent the alerts of a trial

**Found by** the tester of backups (a model).

**How it showed.** A backup of format 4 was restored with `--trial`. Nodes of the old release paged the real destinations from it.

**Cause.** A trial is marked by a register that they do not know, and the restore kept the backup's format.

**Fix.** A trial's head has format 5 at least, so they refuse it. That skips no step: a leader too changes only the number.

**Test.** `nodes_that_know_no_trials_refuse_one_but_open_any_other_restore_of_their_backup`.

**Cost.** Neither going back to format 4 nor a mixed cluster can be rehearsed on a trial.
