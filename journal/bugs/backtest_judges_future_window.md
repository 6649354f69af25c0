# A backtest judged a window in the future

**How it showed.** A line dated tomorrow gave an `lt` verdict in a backtest, though more lines of its window may yet come.

**Cause.** The fix of [backtest_judges_open_window](backtest_judges_open_window.md) covered only the window that is open now.

**Fix.** All time from two minutes ago onwards counts as not searched. The hint counts such windows.

**Test.** `a_backtest_gives_no_verdict_on_a_window_that_has_not_begun`, in `crates/cli/tests/end_to_end/rule_trials.rs`.
