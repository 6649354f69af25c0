# An index that was restored inside a source was read as logs

**Found by** the tester of backups (a model).

**How it showed.** A reader found the audit log, and every answer was partial.

**Cause.** Other indexes were looked for only when a source was added.

**Fix.** Every listing leaves out keys that have exactly the shape of Spoor's own, if a marker with the right content lies in the same area. Leaving out a whole folder for its marker would let anyone who can write one file hide the logs beside it. A restore now writes its marker before its audit record.

**Test.** `a_marker_hides_the_objects_of_its_index_or_backup_and_never_a_log` in `crates/indexer/tests/indexing/own_objects.rs`.
