# Lines that had expired by a misread time were no gap during an upgrade

**Found by** the developer of reading (a model).

**How it showed.** 0.4.0 dated a line by its SQL literal, past the retention. Until its file's turn, a hunt for it was empty and complete.

**Cause.** [The second look](../second-look.md) sees only what is within the retention.

**Fix.** A source with a bound is a gap from the start of format 5. `reindex/redating.rs` has the files read at once that landed within the retention and have lines before it, and then ends the gap.

**Test.** `lines_that_may_have_expired_by_a_misread_time_are_a_gap_until_their_turn` in `search/tests/cluster/misreadings.rs`, and `the_gap_of_lines_that_expired_by_a_misread_time_ends_only_once_they_are_back` in `indexer/tests/indexing/format_4.rs`.

**Cost.** Such a source's answers are partial for one pass over its ledger, the reading of those files, and up to two full listings if one had expired as a whole. For a small source that is a second or two.
