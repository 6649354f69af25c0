# After more than 32 changes of leader between two backups, every backup to that place is refused

**Found by** a tester (a model).

**How it showed.** After more than 32 changes of leader between two backups, such as 33 restarts of a lone node, every later `spoor backup` to the same place is refused as "a backup of another index", for good, though it is the same index and nothing was rolled back. Promise (guides/backup-and-restore.md, P122): run from a timer, each later backup copies what has changed. Control: 5 restarts.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/save.rs:474 asks Head::descends_from (catalog/src/log/head.rs:151-159), which knows only the last TERMS_KEPT=32 terms (head.rs:12).

**Fix.** Before a manifest names a version of the head, a commit notes that version in a register of the place (`backup/src/descent.rs`). Every later state has the note, and no other history does. For a place that 0.5.0 wrote last, the register `backup/last` is the proof, so a cluster that is refused today goes on after its upgrade. See [the decision](../what-a-backups-place-keeps.md).

**Test.** `backups_go_on_after_any_number_of_leaders_but_not_from_another_history` in `backup/tests/backup.rs`.

**Cost.** Two more commits for each backup, one for each save of its progress, and a register of some 60 bytes for each place.
