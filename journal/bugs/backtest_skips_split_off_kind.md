# A backtest left out a kind that was split off the source its rule names

**Found by** the tester of clients (a model).

**How it showed.** A rule on `aws-other` alerted on the lines of `aws-waf`, while its backtest was complete with none.

**Cause.** The backtest chose sources by their own names only. So did the warning that an edit loses a field map.

**Fix.** Both also take the name that a source was split from, as detection does.

**Test.** The backtest at the end of the test of a split-off kind's settings, in `cli/tests/end_to_end/organisation.rs`.

**Cost.** None.
