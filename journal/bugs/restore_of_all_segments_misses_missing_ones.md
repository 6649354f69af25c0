# A restore exited 0 though its backup had lost segments

**Found by** the tester of backups (a model).

**How it showed.** A backup with `--segments all` lost segments without copies. The restore named none.

**Cause.** It looked only for segments with copies.

**Fix.** Each backup records whether it took all. A first try went by the manifest's setting, which tells only of the newest backup.
That is still done for backups of format 4, which recorded nothing else.

**Test.** `a_restore_names_every_lost_segment_that_its_own_backup_took`.

**Cost.** One field for each backup. Those of format 4, but for the newest, name only missing segments with copies.
