# A node that could not write kept the duty of counting

**Showed.** No counting rule alerted anywhere.

**Cause.** Only reads were checked, and duties followed heartbeats alone.

**Fix.** A node with peers tries a write every 30 s, and leaves the member list if only its own fail. Counting and delivery are also [declined](../declining.md) when they fail or stall.

**Test.** `a_follower_that_cannot_write_gives_up_its_duties_until_it_can` in `catalog/tests/catalog/half_broken.rs`; `others_count_and_deliver_for_a_node_that_cannot_reach_some_objects` in `alerts/tests/alerts/half_broken.rs`.

**Guessed wrongly.** That errors were enough. The simulation showed that a request which hangs is retried for four minutes before it becomes one.
