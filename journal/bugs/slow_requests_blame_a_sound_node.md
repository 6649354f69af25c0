# Three slow requests made a sound node avoided

**Found by** `no_node_is_blamed_for_a_slow_store_or_a_hung_object`, once other fixes had dealt its random stalls anew.

**How it showed.** With 2% of all nodes' requests stalling, searches avoided one node for ten seconds. No answer was wrong.

**Cause.** Any three slices that stalled on a node counted against it, also those that had read logs there before one request stalled.

**Fix.** Only a slice that has got none of its logs counts.

**Test.** That test, in `crates/search/tests/cluster/faults.rs`, unchanged.
