# A guessed zone lets retention remove a line early

**Showed.** An Irish `IST`, taken for India's, left the answers four and a half hours or more before its retention ended.

**Cause.** Other guesses err late, but a zone's can err either way.

**Fix.** A source with guessed times keeps its bound 14 hours back. Sparing single lines would need a flag that searches, merges and the ledger all obey. The bound never moves back, so a source's first guess can still land just behind it (`known_issue_guessed_zone_lands_at_the_bound`).

**Test.** `retention_waits_for_the_latest_that_a_guessed_zone_may_mean`.
