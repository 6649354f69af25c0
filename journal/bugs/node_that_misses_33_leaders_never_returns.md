# A node that missed over 32 changes of leader never returned

**Found by** a tester (a model).

**How it showed.** A follower was paused while the leader restarted 36 times. It then refused every request as if the catalog had been replaced, while `/healthz` stayed 200.

**Cause.** The head recalls 32 terms. A node whose own head is older cannot tell a continuation from a rollback, and took it for a rollback.

**Fix.** It can still not tell, so it may keep nothing that it has in memory. It runs its program again in the same process, which is what the operator was told to do, and needs no supervisor. More terms would only move the failure. A rollback that a node can see still stops it until someone acts.

**Test.** `a_node_that_sleeps_through_more_leaders_than_the_head_recalls_catches_up`.
