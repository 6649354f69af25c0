# After a restore, a scheduled rule pages under new IDs for undated lines that were written after the backup

**Found by** a tester (a model).

**How it showed.** A log whose lines state no time grows after a backup. After a restore, those lines all get the last version's time, so a scheduled rule pages for them under new IDs. Promises: B4, P123; internals/rules.md (a line that is found again has the same ID). Control: a log with times.

**Cause**, as far as it was traced by reading the code of the time: alerts/src/scheduling/alerted.rs (first_id) has the period and the time in the ID.

**It stands.** No fix has been tried.

**Test.** `known_issue_restore_changes_ids_of_undated_scheduled_alerts`, which is expected to fail.
