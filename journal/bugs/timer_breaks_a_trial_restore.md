# The original's backups can delete the one that a slow trial restore is reading

**Found by** a tester (a model).

**How it showed.** A trial restore beside the original is interrupted, or takes longer than two runs of the original's timer. Those runs delete the backup that it reads, so it can never end: running it again is refused, the trial's answers stay partial, and its status goes on saying "run it again". Promise (guides/backup-and-restore.md): a trial can run beside the original, and a restore that is interrupted is run again. Control: one run of the timer.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/manifest.rs:197 and prune.rs:20 know nothing of a restore that reads a backup; restore.rs:63-66 can resume only from that very backup.

**It stands.** No fix has been tried.

**Test.** `known_issue_timer_breaks_a_trial_restore`, which is expected to fail.
