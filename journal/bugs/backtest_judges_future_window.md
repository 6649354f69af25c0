# A backtest judges a window in the future (open)

**How it showed.** A line dated tomorrow gave an `lt` verdict in a backtest, though more lines of its window may yet come.

**Cause.** The fix of [backtest_judges_open_window](backtest_judges_open_window.md) covers only the window that is open now.

**Fix.** None tried.

**Test.** `crates/cli/tests/end_to_end/rule_trials.rs`, `known_issue_backtest_judges_future_window`, which is expected to fail.
