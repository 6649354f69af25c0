# A restore in place kept damaged objects

**Found by** the tester of backups (a model).

**How it showed.** Emptied segments stayed empty, though the backup had them.

**Cause.** Only absent keys were copied.

**Fix.** Shorter objects are copied too. Segments, blobs and alerts are then checked in the index, and replaced if they fail. So a restore reads back all that it writes.

**Test.** `a_restore_in_place_replaces_what_has_been_emptied_or_changed` in `crates/backup/tests/backup.rs`.
