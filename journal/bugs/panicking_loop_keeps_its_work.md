# A node kept the work of a loop that panicked again and again

**How it showed.** In the simulation, once it could make a loop panic for good. With `dispatch` panicking on the leader, nothing was indexed in 5 of 5 seeds.
With `discovery`, or the loop that starts deliveries, the node's sources or destinations were never served.

**Cause.** A loop that panics was started again and declined under its own name. But no duty is called `dispatch`, and those of `discovery` are called `discovery/1` and so on.
The loop that starts counting and delivery was not started again at all.

**Fix.** Declining a name declines the duties under it. A leader whose loop panics a second time hands over, if that loop has not panicked on some member, and stands 2 s later in the election.

**Guessed wrongly.** That the successor must have had no panic at all. In seed 13200669 the only other node had had one, in another loop, and nothing was indexed.

**Not chosen.** Taking such a node off the member list. An input that makes one loop panic everywhere would then stop all the others too.

**Also found.** In seeds 13200929 and 13204666 the heartbeats panicked, so the node's pins lapsed and nothing said why it had left. While that loop is down, another now reports both every few seconds.

**Found in review,** by another model. Four loops still had other names than their duties: merging, building routers, mending the rules and expiring alerts.
One broken node stopped that work for the whole cluster, which the simulation misses because indexing and alerts go on. They now bear their duties' names,
and a planner that declines is replaced like one that has left. The status calls the first two `merger`.

**Tests.** `the_others_carry_on_while_a_loop_of_the_leader_keeps_panicking` in `simulation/tests/simulation.rs`;
`a_merge_is_taken_over_when_its_planner_keeps_panicking` in `upkeep/tests/merger.rs`;
`another_node_mends_the_rules_and_expires_alerts_for_one_where_that_panics` in `alerts/tests/alerts/half_broken.rs`.
