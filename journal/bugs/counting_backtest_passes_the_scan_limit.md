# A counting rule's backtest read past the scan limit

Found by a tester of rules and aggregates, a model.

**How it showed.** Eight sources of 419 kB were read whole under a limit of 500 kB.

**Cause.** Each of its searches got the whole limit.

**Fix.** Each gets what the others have left. The cost is still announced search by search, so the refusal can come after some have run.

**Test.** `the_searches_of_a_counting_backtest_share_its_scan_limit` in `cli/tests/end_to_end/rule_trials.rs`.
