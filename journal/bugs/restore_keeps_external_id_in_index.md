# A restore leaves the backup's `--external-id` in the catalog

**Found by** a tester (a model).

**How it showed.** A restore from a backup behind `--role-arn` and `--external-id` writes that ID into the new catalog, where it stays after the restore has ended, and every later backup holds it too. Whoever reads the index with a node's credentials can then assume the backup's role. Promise (backup.md, "Guard the backup"; internals/restore.md): only the timer knows the ID, and a backup stores it nowhere. Control: before the restore, neither the index nor the backup has it.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/restore.rs:198 puts the marker's bytes, with Restored.access (records.rs:29), into the lasting register backup/restored; node/src/node.rs also passes it in workers' arguments.

**It stands.** No fix has been tried.

**Test.** `known_issue_restore_keeps_external_id_in_index`, which is expected to fail.
