# A log that had half a last line paged for all old lines that a newer rule matched

**Found by** a tester of the fixes, a model.

**How it showed.** A log was indexed while it ended inside a line. A rule was saved and the log grew: 51 deliveries for one new match.

**Cause.** The half line was in the hash of how the text was cut. Once longer, it was missing from the hash of the old part, which then passed for recut and was judged live.

**Fix.** The old part is also compared with that beginning counted as a record (`Findings::was_cut_as`).

**Test.** `a_new_rule_does_not_page_for_the_old_lines_of_a_log_that_had_half_a_last_line` in `crates/indexer/tests/indexing/streams.rs`.

**Limit.** Text that growth does cut into other records, such as half an indented document, is still judged live as a whole (`known_issue_half_document_pages_for_old_lines`).
