# After a restore, a scheduled rule pages under new IDs for undated lines that were written after the backup

**Found by** a tester (a model).

**How it showed.** A log whose lines state no time grows after a backup. After a restore, those lines all get the last version's time, so a scheduled rule pages for them under new IDs. Promises: B4, P123; internals/rules.md (a line that is found again has the same ID). Control: a log with times.

**Cause**, as far as it was traced by reading the code of the time: alerts/src/scheduling/alerted.rs (first_id) has the period and the time in the ID.

**It stands.** The time that such a line was first given is lost with the index, so it falls in another period. An ID with neither period nor time would be the same for a line that a truncated log says again, and a receiver would drop that alert.
An ID by the line's place has the same fault. A log that is made anew while the index is lost, and says the same, leaves the same backup and the same file as one that stood still. For that reason plain rules give undated lines new IDs after a restore too.

**Test.** `known_issue_a_restore_keeps_the_ids_of_a_scheduled_rules_undated_lines` in `cli/tests/operation/backup.rs`, which is expected to fail. `a_log_that_says_the_same_again_while_the_index_is_lost_pages_under_new_ids` plays the other history, and passes.
