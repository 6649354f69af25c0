# A backtest's pipeline was not audited

**How it showed.** A reader hunted with `| where ...` in a backtest of `*`, and the log did not say for what.

**Cause.** The record listed the request's fields by hand, and missed one.

**Fix.** It has the pipeline and the limit.

**Test.** `crates/cli/tests/operation/audit.rs`, `reads_that_were_answered_are_recorded_whole_though_the_node_is_killed`.
