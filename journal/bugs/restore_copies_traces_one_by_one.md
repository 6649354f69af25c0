# A restore, and a first backup, copy the traces of old alerts one at a time, which can take very long

**Found by** a tester (a model).

**How it showed.** Each commit with over 1,024 alerts, and each round of the alerts' retention, leaves an object under `traces/` for good. A restore copies all of those one after another before it lets nodes start, and so does a first backup. At 30 ms a request, 80 of them hold detection up for over 10 s; a year of retention's rounds, 52,000, would for over two hours. Promise (guides/backup-and-restore.md, step 4; journal/backup.md): nodes start while the rest is copied, within five minutes. Control: commits of 1,000 alerts.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/restore.rs:190-197 and save.rs:436 copy loose objects one at a time, with about five requests each, and the restore does so before the head; alerts/src/batch/appendix.rs:103 and salvage.rs:74 add to traces/ for good.

**Fix.** Traces and rule texts are backed up under their own keys, 128 at once. A restore copies them after the head, and nodes read them from the backup meanwhile. Those of an older backup have other keys there, so they are still copied before the head, but 128 at once.

**Test.** `traces_are_copied_many_at_once_and_nodes_start_before_they_are_restored` in `backup/tests/backup.rs`.

**Cost.** The first backup after the upgrade copies each trace once more. The manifest still has an entry for each.
