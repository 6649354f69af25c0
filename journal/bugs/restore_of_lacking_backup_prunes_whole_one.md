# A restored index pruned the only backup with its copies

**Found by** a tester of the operator's tools (a model).

**How it showed.** After a restore of a backup that lacked a segment, the next backup counted as whole and deleted the older one.

**Cause.** A lost segment names no object, so none was missing.

**Fix.** A lost segment that may have held copies counts as missing, until it is rebuilt or dismissed.

**Test.** `an_index_that_is_restored_without_its_copies_keeps_the_backup_that_has_them` in `crates/backup/tests/backup.rs`.
