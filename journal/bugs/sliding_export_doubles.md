# An uploaded export of a sliding window showed its overlap twice

**Found by** a tester of fixes, a model.

**How it showed.** A key held the last 1,000 s of events and was overwritten every 600 s. If the export was not in order of time, or its last line changed, 400 lines were doubled each time.

**Cause.** The fix in `late_line_hides_earlier_logs.md` asks for a line in common, and of an object only the first and the last were known.

**Tried, and undone.** An object's entry had the hashes of a line from its 2nd, 3rd, 5th and 17th latest instants. A tester, a model, showed that one such line, sent again in the
next log, then erased the whole earlier log and its copy in silence. Asking for all four would do the same after a retried batch. A doubled line is the lesser harm.

**Tests.** `a_line_that_is_sent_again_in_the_next_object_hides_no_earlier_one` in `crates/indexer/tests/indexing/streams.rs`.

**Fix.** Only [the old lines that a version has](../overwrites.md) are hidden. Tests: `an_uploaded_sliding_export_counts_and_alerts_its_overlap_once`, `a_sliding_export_counts_its_overlap_once_across_an_upgrade`
and `lines_that_slide_out_of_an_export_without_a_copy_are_a_gap_until_they_are_dismissed`.
