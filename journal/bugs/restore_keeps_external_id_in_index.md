# A restore leaves the backup's `--external-id` in the catalog

**Found by** a tester (a model).

**How it showed.** A restore from a backup behind `--role-arn` and `--external-id` writes that ID into the new catalog, where it stays after the restore has ended, and every later backup holds it too. Whoever reads the index with a node's credentials can then assume the backup's role. Promise (backup.md, "Guard the backup"; internals/restore.md): only the timer knows the ID, and a backup stores it nowhere. Control: before the restore, neither the index nor the backup has it.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/restore.rs:198 puts the marker's bytes, with Restored.access (records.rs:29), into the lasting register backup/restored; node/src/node.rs also passes it in workers' arguments.

**Fix.** Only the marker of a restore has the way to the backup, and that goes when the restore ends. An index that 0.5.0 restored keeps the ID, so change it.

**Test.** `the_way_to_a_backup_does_not_stay_in_the_restored_catalog` in `backup/tests/backup.rs`.
