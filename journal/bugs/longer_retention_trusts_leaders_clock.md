# A longer retention went by the leader's clock

**Found by** the tester of the core (a model).

**How it showed.** With the leader 20 hours fast at that moment, the oldest 20 hours never came back, and answers were complete.

**Cause.** The bound moved back only to where that clock put it.

**Fix.** Commits that move a bound go by the retention clock.

**Test.** `a_leader_whose_clock_is_fast_brings_back_all_of_a_longer_retention` in `crates/indexer/tests/indexing/retention.rs`.
