# A kind that was split off left its deleted files behind

**Found by** the tester of readers and connectors (a model).

**Showed.** Their rows stayed in `lake-other`, and a search of the new source lacked them and was complete. It was also empty and complete just after the split.

**Cause.** A file moved only when the new source listed and fetched it.

**Fix.** Once the new source has read what it can, [all else is handed over](../splits.md) with its blocks. Until then it has a gap, unless the parent is searched too. Earlier splits are completed when format 5 starts.

**Test.** In `cli/tests/end_to_end/organisation.rs`: `a_kind_that_is_split_off_keeps_all_that_its_parent_had` and `a_deleted_file_without_a_copy_is_a_gap_of_the_kind_that_is_split_off`. `an_earlier_split_gets_the_files_that_it_left_behind` in `indexer/tests/indexing/format_4.rs`.
