# A node confirmed an old snapshot when the head went back during its catching up

**Found by** the simulation.

**How it showed.** One seed of the simulation in 2,000: a node whose requests stalled confirmed commit 30 after another had seen commit 33.

**Cause.** The node had read a later head, and a chunk of it was collected before the slow read arrived. So it read the head again, which had just been rolled back.
That one was older than its own, which it took for having caught up.

**Fix.** The second head must descend from the first.

**Test.** `catalog/src/replica.rs`, `a_head_that_goes_back_while_the_replica_catches_up_does_not_end_the_catching_up`.
