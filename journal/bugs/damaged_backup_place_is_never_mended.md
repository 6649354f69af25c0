# An object that was damaged in a backup's place stayed so

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a segment there was cut short, later backups exited with 0 and could not be restored whole. A cut object of the catalog failed every later backup.

**Cause.** A copy that had been checked once was known by its key alone.

**Fix.** The manifest has a hash of each object's key, size and ETag. One that differs is checked again, and copied if it is unsound and its origin is sound. Copying it unchecked could have replaced a sound copy, since moving a backup changes every ETag.
A restore now reads every run too. Bytes that rot under the same ETag are still found only by a restore.

**Test.** `what_is_damaged_in_the_backups_place_is_copied_again`, and for the opposite mistake `a_sound_copy_that_was_only_written_again_is_not_replaced_by_a_corrupt_origin`, in `crates/backup/tests/backup.rs`.

**Cost.** A second listing for each backup, and 26 bytes of the manifest for each object. The first backup into an earlier release's place, or a moved one, reads all of it.
