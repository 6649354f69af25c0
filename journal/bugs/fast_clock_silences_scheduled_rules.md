# A fast clock silenced the scheduled rules

**Found by** a tester (a model).

**Showed.** After the store's clock had been ten minutes ahead for a moment, no line of those ten minutes alerted.

**Cause.** The periods had been judged before they happened, and a rule never went back.

**Fix.** A rule whose progress lies in the future goes back to the present. That is safe now that a period can be judged twice. A rule that was saved while the clock was ahead cannot go back, and `status` says so.

**Test.** `the_periods_that_a_fast_clock_has_had_judged_are_judged_again_in_their_time` in `alerts/tests/alerts/scheduling.rs`.
