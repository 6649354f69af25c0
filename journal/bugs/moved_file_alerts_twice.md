# A file that moved between nested sources alerted in both

**Showed.** Each match was recorded again in the new source. A file that had landed after both were added also paged again.

**Cause.** A file's past was looked up in its own source alone.

**Fix.** Its matches are compared with those that the other source has recorded, as a rewritten file's are. What only now
matches in an unchanged file is historical.

**Test.** `a_file_that_moves_to_another_source_has_no_match_recorded_again` and
`a_log_that_has_grown_on_its_way_to_another_source_alerts_for_its_new_lines_alone` in `indexer/tests/indexing/sources.rs`.

**Later.** The new entry did not inherit those alerts, so a rewrite or `source reindex` raised them again. Now it lists their batches,
and the names that it alerted under say in which source that was.
`a_file_that_has_alerted_in_two_sources_has_no_match_recorded_again` shows it.
