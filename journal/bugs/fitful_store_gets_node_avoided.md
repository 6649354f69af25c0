# A store that stalls now and then got a sound node avoided

**Found by** `no_node_is_blamed_for_a_slow_store_or_a_hung_object`, once other changes had probably dealt its random stalls anew.

**Showed.** With 2% of requests stalling for 3 s, searches avoided a node under 6 of 16 seeds of the store. No answer was wrong.

**Cause.** Three slices that stall on one node before it finishes any were taken for proof, though that happens by chance when slices stall everywhere.

**Fix.** A stall counts only if none has happened for 10 s on the node that did the slice instead. Then 0 of 16 seeds blame a node, and one whose reads hang is still avoided under all 8 that were run.

**Test.** That one, unchanged, in `search/tests/cluster/faults.rs`.
