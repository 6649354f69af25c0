# A sum alerted on part of a window

**Showed.** To a tester of fixes, a model, with `sum >= 100`. In order and on time, -50, 60, 60, -100 alerted with 120 before the last line was written. And 100 at 0 s, -500 at 55 s, 100 at 65 s, -500 at 70 s gave a second alert at 65 s.

**Cause.** The window just after a refund was judged before it was over, a regression of 4db0539. And the matches under an alert were left out of later windows, refunds too.

**Fix.** That window is over once the group has a match beyond it, or a span and two minutes after the refund arrived, plus the sources' lag. Until then the refund stays marked and the group is due. A backtest leaves out such a window if its range cuts it. Refunds under an alert stay in the slide.

**Test.** The model passed both, since it checked a sum only from an alert's first match to its last. It now demands a whole span that is over, and `the_same_holds_for_sums_with_many_refunds` failed. Also `a_window_that_starts_after_a_refund_waits_for_its_end`, `a_refund_under_an_alert_still_counts` and `a_backtest_gives_no_verdict_after_a_refund_if_its_range_cuts_the_window`.

**Cost.** Such an alert comes up to a span and two minutes later. An `lt` or average rule that reads a sum waits that much longer. Sums without negative values alert as before.
