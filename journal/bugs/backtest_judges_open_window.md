# A backtest judged the window that is open now

**Showed.** With no `--to`, a heartbeat rule (`count < 2`) gave a row for a window that had only just begun.

**Cause.** Only the ends of a given time range counted as not searched.

**Fix.** The last two minutes count so too, which is how long live counting waits for files. A hint says how many windows were not judged,
since leaving them out in silence would look like finding nothing.

**Test.** `a_backtest_leaves_out_the_window_that_is_open_now_and_says_so`, in `crates/cli/tests/end_to_end/rule_trials.rs`.

**Also.** Windows that lie wholly in the future: [backtest_judges_future_window](backtest_judges_future_window.md).
