# A counting rule's backtest read past the scan limit

Found by a tester of rules and aggregates, a model.

**How it showed.** Eight sources of 419 kB were read whole under a limit of 500 kB.

**Cause.** Each of its searches got the whole limit.

**Fix.** Each gets what the others have left. The cost is still announced search by search, so the refusal can come after some have run.

**Test.** `the_searches_of_a_counting_backtest_share_its_scan_limit` in `cli/tests/end_to_end/rule_trials.rs`.

**A tester of the fix** found that a limited token still got the whole limit each time, since its searches withhold what they read. The backtest now learns that inside the node, and never shows the remainder.

**Guessed wrongly.** That being stopped by the true remainder would tell the token something. It can already find what one search reads, by trying limits on it.
Dividing the limit beforehand was not chosen, since it refuses a backtest of one large and one small source that fits.

**Tests of that.** `the_scans_of_a_limited_tokens_backtest_share_its_limit` and `the_indexed_searches_of_a_limited_tokens_backtest_share_its_limit`.
