# A source reads the traces of another index that lies inside it

**Found by** a tester (a model).

**How it showed.** A trial was restored into a bucket that was a source. Its `traces/ID` became failed files, and every search of the source was partial. The same tester saw that `source add` took the index's own folders: one at `cluster/` made backups leave out the nodes' sealed key, and one at `audit/` showed the audit log as ordinary logs.

**Cause.** Discovery, backups and the collector each had a list of an index's folders, and discovery's lacked `traces/` and `rule-texts/`.

**Fix.** `catalog/src/area.rs` has the one list. `source add` refuses those folders, and backups take the sealed key and the traces even under a source that an earlier release allowed. Such a source stays until it is removed.

**Test.** `a_marker_hides_the_objects_of_its_index_or_backup_and_never_a_log` in `indexer/tests/indexing/own_objects.rs`, `logs_that_lie_inside_the_index_area_are_neither_backed_up_nor_written` in `cli/tests/operation/backup.rs`, and `only_the_indexs_own_folders_are_backed_up` in `backup/tests/backup.rs`.
