# A line that was counted when half written was counted again by indexing again

**How it showed.** In the promise check, three lines fired a rule that needs four. One had stood half written for over 30 s, and the source was indexed again.

**Cause.** The whole line is recorded with no counts, since its beginning has them. Indexing again looked for its counts only under the whole text.

**Fix.** For a match that was recorded with no counts, those of its beginnings are looked at too.

**Test.** `a_line_that_was_counted_when_half_written_is_not_counted_again_by_indexing_again` in `crates/indexer/tests/indexing/streams.rs`.

**Left.** If one base rule feeds several counting rules, and the pause cut the value of only some, the others can still count the line again (`known_issue_half_line_counts_again_beside_another_rule`).
