# A token that is made through a node whose clock is ahead lasts that much longer

**Found by** a tester (a model).

**How it showed.** A token with `--expires 5s` is made through a node whose clock is two days ahead of the store's. Its end is dated by that clock, so nodes with the right time accept it for two more days (access.md, "Tokens"; P54, safety depends on no clock). The control is the same token made through a node with the right time.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/tokens.rs:92 dates the end by the creating node's own clock.

**Fix.** Tokens and sessions are dated and checked by [the cluster's clock](fast_clock_deletes_jobs.md).

**Test.** `a_fast_node_dates_and_judges_jobs_exceptions_and_tokens_by_the_store` and `so_does_a_slow_one` in `cli/tests/operation/clocks.rs`.
