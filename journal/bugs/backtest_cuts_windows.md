# A backtest judged a window that its range had cut

**Showed.** `count < 30` showed an alert at the end of the range that live counting would never raise.

**Cause.** Time outside the range was taken for empty.

**Fix.** Time outside the range, and time that a search did not cover, gets no verdict that more lines could undo.

**Test.** `a_backtest_gives_no_verdict_on_a_window_that_its_range_cuts`, in `crates/rules/tests/rules/counting.rs`.
