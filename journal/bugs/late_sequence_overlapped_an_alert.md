# A late sequence raised an alert whose span overlapped another's

**Found by** a tester, a model, whose random histories gave four such `temporal_ordered` alerts.

**Cause.** Muting was tried from the oldest match in the window, which need not be a step of the sequence. The alert then covered a span from the sequence's latest start.

**Fix.** If that span would overlap an alert's, the window and its span start at the oldest match.

**Wrong guess.** Muting such a sequence. A window that holds it and overlaps nothing was then left without an alert, which `any_order_of_arrival_finds_every_window` noticed.

**Test.** `a_late_sequence_alerts_only_for_a_span_that_overlaps_no_alert`. The model had excused overlaps of sequences. It no longer does, and three of its tests failed.
