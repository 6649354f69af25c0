# A watched feed that revoked its last indicator was refused

**Found by** a tester (a model), who tried the fix that caused it.

**How it showed.** The indicator went on paging, and each update exited with 2.

**Cause.** It was taken for [a cut download](feed_cut_at_a_line_end_drops_indicators.md).

**Fix.** A file that withdraws an entry, or is one JSON document, is not.

**Test.** `a_feed_that_revokes_its_last_entry_or_is_one_document_is_not_taken_for_cut`.
