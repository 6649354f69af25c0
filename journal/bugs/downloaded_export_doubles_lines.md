# A downloaded sliding export doubled

**Found by** the tester of changing files (a model).

**Showed.** Its kept lines paged again under the temporary name, and stayed twice.

**Cause.** A file waited only if it started like a namesake. After the rename its old bytes were not compared again.

**Fix.** A new local file hunts five of its lines in the index, and waits if another text has them. One that is renamed over another is compared with it in full. [The design](../unfinished-files.md) has the options.

**Test.** `a_sliding_export_that_comes_slowly_under_any_name_is_shown_once` in `indexer/tests/histories/transfers.rs`, and `a_file_that_was_a_log_of_its_own_is_compared_in_full_with_one_that_it_replaces`.
