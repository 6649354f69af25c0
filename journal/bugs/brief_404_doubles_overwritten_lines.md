# One false 404 doubled the lines of an overwritten file

**Found by** the tester of the catalog and rebuilds, and the tester of backups (a model).

**Showed.** An export was overwritten while the copy of its last version could not be read. The lines that both had were shown twice for good, and paged twice.

**Cause.** One failed read made the copy no evidence, and that verdict was committed. Indexing again from a copy gave up in the same way.

**Fix.** The file is put back, and the segment reported. Only [damage that has lasted](../passing-failures.md) lets it go on, and the old text then becomes a gap in the same commit. Such a file waits about 70 s if the segment is really lost.

**Test.** `a_new_version_waits_for_a_copy_that_cannot_be_read_just_now` and `a_copy_that_stays_lost_becomes_a_gap_and_its_lines_do_not_alert_again` in `indexer/tests/indexing/passing_failures.rs`.
