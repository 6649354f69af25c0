# `backup --segments all` exits with 0 while lost segments await their rebuild

**Found by** a tester (a model).

**How it showed.** After a restore, and until the old logs have been indexed again (days, or for ever if they are archived), `backup --segments all` copies none of the lost segments, and yet exits with 0 and counts as the last whole backup. An index that is restored from it, as in "Move an index", must read the logs again. Promise (N40: after `--segments all` a restore reads no log; backup.md: exit 3 if some of the index was missing). Control: the logs could be indexed again first.

**Cause**, as far as it was traced by reading the code of the time: backup/src/save.rs:215-219 names a lost segment only if it held copies, and needed() leaves lost ones out under Segments::All too.

**Fix.** The backup names each lost segment, exits with 3 and does not count as the last whole one. They are no reason to refuse it or to keep earlier backups, since a restored index has tens of thousands.

**Test.** `a_backup_of_all_segments_names_those_that_await_their_rebuild` in `backup/tests/backup.rs`.
