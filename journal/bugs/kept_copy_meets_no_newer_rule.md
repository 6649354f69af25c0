# A gone file that kept its old reading met no newer rule

**Found by** the compiler of the list of known bugs (a model).

**How it showed.** After `source reindex`, a new rule had no alert for a deleted file, if the new reading of its copy would have held fewer records, fields or times.

**Cause.** The old reading was kept by not indexing the file at all, and rules run only while indexing.

**Fix.** Each block of the copy says how it was read. `pipeline/index/as_indexed.rs` indexes those blocks again as they are, with today's rules. The file still counts as kept,
and [answers that today's reading would change are partial](unchecked_kept_file_is_no_gap.md). Taking the poorer reading would lose saved lines for good.

**Test.** `a_gone_file_that_keeps_its_reading_meets_a_newer_rule_by_that_reading_once` in `indexer/tests/indexing/rereading.rs`.

**Cost.** Such a file is read twice and written again at each order.
