# An object that grows and is moved while its versions are denied shows and pages its lines twice afterwards

**Found by** a tester (a model).

**How it showed.** An indexed object grows twice and is moved while its versions are denied (their listing, or their reads). Once the denial ends, its kept versions are read beside the moved object, so lines show and page twice in a complete answer. Breaks B2 and B4. Control: no denial.

**Cause.** Only a deleted version that took no lines from its key was checked against later objects, and only for exactly its text. So one that went on from its key's text was shown again, and so was each earlier state of the growing log.
Besides, a denial while a kept version was compared failed that one version under its key, and left the others owed. They then took each other's place as the key's entry, and `status --wait` did not return while the denial lasted.

**Fix.** A deleted version with two times is not shown if it only grew until its key was deleted, and another object has been read with those last bytes. The verdict leaves a clue, which ends its gap. A version that is refused while it is compared now takes the usual turn, which makes gaps of all the refused ones at once.

**What stands.** If the *listing* of versions is denied when the moved object is read, nothing says that the old key was deleted after it was written. The text that had been indexed under the old key is then shown beside it and alerts again, as in 0.5.0 and as in a bucket without versions.
To fail the object until the listing is allowed would hold back its new lines for good in a role that has lost the permission. `known_issue_an_object_that_is_moved_while_versions_cannot_be_listed_is_shown_once` is expected to fail.

**Test.** `versions_that_are_read_after_the_object_which_they_became_add_no_line_on_minio`.

**Cost.** One listing of versions for a deleted version that opens like a later object and is not exactly its text.

**More of its kind.** [A rotated object now waits](sliding_export_compressed_during_restart_doubles.md) for its log's kept versions. The seeded histories in `versioned/histories.rs` still show lines twice for a key that is moved to an unrelated name, if the moved object changes too before either is read: 6 of 24 keys in one run. Nothing then leads from the one key to the other. They lose no line, and that test allows doubles only for keys that were moved.
