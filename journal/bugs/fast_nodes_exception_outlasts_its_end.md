# An exception that is made through a node whose clock is ahead lasts that much longer

**Found by** a tester (a model).

**How it showed.** An exception for five seconds is made through a node whose clock is two days ahead of the store's. Its end is taken from that clock, so it excuses lines for two days, also after that node has gone (P142; P54, safety depends on no clock). The control is the same exception through a node with the right time.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/exceptions.rs:75 (environment.now, the node's own clock).

**Fix.** Its end is dated by [the cluster's clock](fast_clock_deletes_jobs.md), and the rule book goes by the store's time too.

**Test.** `a_fast_node_dates_and_judges_jobs_exceptions_and_tokens_by_the_store` and `so_does_a_slow_one` in `cli/tests/operation/clocks.rs`.
