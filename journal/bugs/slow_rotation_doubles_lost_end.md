# A rotated file that was seen half written had its second half shown twice

**Found by** a tester of fixes, a model.

**How it showed.** `app.log` was overwritten with the next log, and then `app.log.1` arrived with a pause. A complete count was 2,985 for 2,010. Without a copy, a false failure stayed.

**Cause.** The half passed for a `copytruncate` copy that had lost its end (`truncation_drops_copied_lines.md`), and nothing took that end back.

**Fix.** The lost end, failed or saved, keeps its log's mark. A rotated file that grows past the mark takes it out.

**Tried, and undone.** One that grew part of the way had the saved end cut anew, by its length alone. A tester, a model, added another line to the rotated file, and the saved end
was dropped (`another_line_in_a_rotated_log_leaves_its_saved_end`).

**Part of a saved end.** The lines that the file gains are taken out of the copy in the same commit, as with [the old lines that a version has](../overwrites.md).

**Considered.** Waiting until the file stands still only moves the bug to longer pauses.

**Test.** `a_rotated_log_that_arrives_slowly_after_the_next_shows_each_line_once_and_ends_complete` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** One more look at the ledger when a rotated file grows or is renamed.
