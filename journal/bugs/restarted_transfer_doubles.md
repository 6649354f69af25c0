# A rotated log whose transfer started again showed its first part twice

**Found by** a tester of the fixes, a model.

**Showed.** A log of 1,000 lines was overwritten, and `a.log.1` arrived with 300. It was then seen empty, and whole. A complete search had 300 lines twice.

**Cause.** The whole file continued the [lost end](truncation_drops_copied_lines.md), and nothing took out the first try, which stayed as a gone file.

**Fix.** A file that continues a lost end also takes out the starts of that log whose text it has and whose file is gone (`note_regained_start` in `pipeline/trace.rs`).

**Test.** `a_rotated_log_whose_transfer_breaks_off_and_is_made_again_shows_each_line_once` in `indexer/tests/indexing/archiving.rs`.
