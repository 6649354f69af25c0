# After a restore, a first sighting pages again under a new ID if its file has been overwritten twice since the backup

**Found by** a tester (a model).

**How it showed.** A first sighting that was sent after the backup is sent again under another ID after a restore, if its file has been overwritten twice since the backup, as a sliding export is. The same line is judged first, states its time, and keeps its ID under a plain rule. A receiver that deduplicates on IDs, as told to, pages twice. Promise (B4, P123; internals/rules.md: "An alert that is raised again has the same ID if the same line is judged first"). Control: the export is overwritten once.

**Cause**, as far as it was traced by reading the code of the time: alerts/src/batch/writer.rs:141-142 mixes the file's generation into a dated sighting's ID, and a restored index has missed the overwrites since the backup.

**Fix.** The generation has left the ID. It was there because an equal line can be first again, so first sightings are now [numbered](../stable-alert-ids.md) as other alerts of dated lines are. The cost is one row of the ledger for each batch of them.

**Test.** `a_dated_sightings_id_is_the_same_in_any_generation_of_its_file_and_is_never_given_twice` in `alerts/tests/alerts/first_seen.rs`.
