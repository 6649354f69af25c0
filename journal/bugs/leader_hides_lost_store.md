# A leader hid for 15 s that it had lost the store

**Showed.** If a commit that changes nothing reached it first, no node could commit for that long.

**Cause.** The read that confirms such a verdict was not watched, as writes are.

**Fix.** Every request that holds up the leader's turn is watched alike.

**Test.** `a_failover_does_not_wait_for_the_read_that_confirms_a_refusal` in `catalog/tests/catalog/failover.rs`.
