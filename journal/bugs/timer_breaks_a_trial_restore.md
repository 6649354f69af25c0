# The original's backups can delete the one that a slow trial restore is reading

**Found by** a tester (a model).

**How it showed.** A trial restore beside the original is interrupted, or takes longer than two runs of the original's timer. Those runs delete the backup that it reads, so it can never end: running it again is refused, the trial's answers stay partial, and its status goes on saying "run it again". Promise (guides/backup-and-restore.md): a trial can run beside the original, and a restore that is interrupted is run again. Control: one run of the timer.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/manifest.rs:197 and prune.rs:20 know nothing of a restore that reads a backup; restore.rs:63-66 can resume only from that very backup.

**Fix.** A restore writes a hold into the backup's place, with its own copy of the backup's entry, and deletes it when it ends. Pruning keeps what a hold names. A hold lapses seven days after its restore last ran. See [the decision](../what-a-backups-place-keeps.md).

**Test.** `later_backups_spare_what_an_interrupted_restore_reads_until_it_ends_or_is_abandoned` in `backup/tests/backup.rs`.

**Cost.** One more listing for each backup. A restore that may not write in the place gets no hold, and says so.
