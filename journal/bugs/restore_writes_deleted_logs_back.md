# A restore wrote deleted logs back

**Found by** a tester of the operator's tools (a model).

**How it showed.** With a source inside the index area, backups copied its logs, and a restore in place wrote them.

**Cause.** Every unknown object of the area counted as the index's.

**Fix.** Backups and restores leave out the sources' folders.

**Test.** `logs_that_lie_inside_the_index_area_are_neither_backed_up_nor_written` in `crates/cli/tests/operation/backup.rs`.
