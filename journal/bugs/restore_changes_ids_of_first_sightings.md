# After a restore, a first sighting pages again under a new ID if its file has been overwritten twice since the backup

**Found by** a tester (a model).

**How it showed.** A first sighting that was sent after the backup is sent again under another ID after a restore, if its file has been overwritten twice since the backup, as a sliding export is. The same line is judged first, states its time, and keeps its ID under a plain rule. A receiver that deduplicates on IDs, as told to, pages twice. Promise (B4, P123; internals/rules.md: "An alert that is raised again has the same ID if the same line is judged first"). Control: the export is overwritten once.

**Cause**, as far as it was traced by reading the code of the time: alerts/src/batch/writer.rs:141-142 mixes the file's generation into a dated sighting's ID, and a restored index has missed the overwrites since the backup.

**It stands.** No fix has been tried.

**Test.** `known_issue_restore_changes_ids_of_first_sightings`, which is expected to fail.
