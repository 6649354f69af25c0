# A mistaken time field erased gone lines

**Found by** the tester of the operator's tools (a model).

**Showed.** They were dated past the retention, and did not come back with the right setting.

**Cause.** An only copy could be replaced by a reading that expires at once.

**Fix.** Such a file is kept as it is.

**Test.** `a_mistaken_time_field_does_not_make_a_gone_file_expire` in `indexer/tests/indexing/rereading.rs`.
