# Equal lines did not alert after a rotation to a far folder

Found by a tester of the core, a model.

**How it showed.** An access log with equal requests, one of them a second out of order, was renamed into another folder. 39 lines gave 36 alerts.

**Cause.** The new log's times met the old one's, so it passed for a rewrite. The old file was looked for beyond its own folder only if it had one time or none.

**Fix.** It is always looked for. A hidden name still counts only for such logs, since it may be the backup of a correction.

**Test.** `equal_lines_on_both_sides_of_a_rotation_to_a_far_folder_all_alert` in `indexer/tests/indexing/archiving.rs`.

**Cost.** A batch with a log that was replaced by another file reads the source's names once, up to 100,000.

**A tester of the fix** found its price: a log that is corrected while its old file moves to a visible backup in another folder now pages again for the lines that it keeps, as it already did for a backup beside it.
A missed alert is worse, so the fix stays (`known_issue_correction_with_a_visible_backup_pages_again`).
