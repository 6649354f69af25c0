# A copied file that was dated otherwise by a new setting, and then corrected, was shown twice

**Found by** a tester of the operator's tools, a model.

**How it showed.** After `source set --timezone`, a file of 10 lines under `--copy always` was rewritten with one line corrected. Searches gave 20 lines for good.

**Cause.** A copy was spared whenever its times lay apart from the new version's, although two readings had given them.

**Fix.** If the readings differ, old lines that have other times now show a correction. An entry that has no hashes of its lines gets them from its copy.

**Test.** `a_copy_that_is_dated_otherwise_now_gives_up_only_its_equal_lines_unless_it_is_replaced` in `crates/indexer/tests/indexing/upgrades.rs`.

**Cost.** The copy is read once.

**A correction of both ends** stayed beside the copy. A sketch is now drawn from the whole copy (`a_copy_that_is_dated_otherwise_now_keeps_both_corrected_ends_unless_it_is_replaced`).
