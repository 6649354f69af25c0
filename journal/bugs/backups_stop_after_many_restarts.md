# After more than 32 changes of leader between two backups, every backup to that place is refused

**Found by** a tester (a model).

**How it showed.** After more than 32 changes of leader between two backups, such as 33 restarts of a lone node, every later `spoor backup` to the same place is refused as "a backup of another index", for good, though it is the same index and nothing was rolled back. Promise (guides/backup-and-restore.md, P122): run from a timer, each later backup copies what has changed. Control: 5 restarts.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/save.rs:474 asks Head::descends_from (catalog/src/log/head.rs:151-159), which knows only the last TERMS_KEPT=32 terms (head.rs:12).

**It stands.** No fix has been tried.

**Test.** `known_issue_backups_stop_after_many_restarts`, which is expected to fail.
