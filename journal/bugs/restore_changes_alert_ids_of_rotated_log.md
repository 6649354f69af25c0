# A restore changed the alert IDs of a rotated log

**Found by** the tester of backups (a model).

**How it showed.** Lines alerted after the backup, and their log was rotated. After the restore they paged under other IDs.

**Cause.** An ID had the name that the file had when the line was read.

**Fix.** From format 5 on, a renamed stream keeps its first name and generation for IDs. This does not cover a file that was both begun and renamed after the backup, or a key that was overwritten twice, since nothing tells the restored index their names or generations. An ID from the text alone would, but equal lines of two logs without times would then be one alert, and one would be lost.

**Test.** `a_line_alerts_under_the_same_id_though_its_log_was_rotated_before_the_restore` in `crates/cli/tests/operation/backup.rs`.
