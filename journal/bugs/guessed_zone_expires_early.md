# A guessed zone lets retention remove a line early

**Showed.** An Irish `IST`, taken for India's, left the answers four and a half hours or more before its retention ended.

**Cause.** Other guesses err late, but a zone's can err either way.

**Fix.** A source with guessed times keeps its bound 14 hours back. Sparing single lines would need a flag that searches, merges and the ledger all obey. A source's first guess can land just behind a bound that has no margin yet. Before such a file is published, the bound moves back as for a [longer retention](longer_retention_brings_lines_back.md), so what had expired stays so. That happens once for a source, and costs reading the files in flight again. A margin for every source would have kept all lines 14 hours longer.

**Test.** `retention_waits_for_the_latest_that_a_guessed_zone_may_mean` and `a_first_guessed_zone_just_behind_the_bound_is_found_and_no_expired_line_with_it`.
