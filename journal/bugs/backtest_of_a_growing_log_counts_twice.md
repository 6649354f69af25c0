# A correlation's backtest counted lines twice if their log grew meanwhile

Found by a tester of rules and aggregates, a model.

**How it showed.** Three lines that met two inputs gave an alert of value 4, in 6 of 27 backtests beside appends. Live detection was right.

**Cause.** Each input was searched in a snapshot of its own. A log that had grown was another version in the second, so its lines were other lines.

**Fix.** All searches of a backtest share one pinned snapshot.

**Test.** `a_backtest_counts_a_line_of_many_inputs_once_while_its_log_grows` in `cli/tests/end_to_end/rule_trials.rs`. It needs a commit during a backtest to show the bug, but cannot fail without it.
