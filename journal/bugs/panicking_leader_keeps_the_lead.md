# A leader whose loop kept panicking held on for five minutes

Found by the simulation, in seed 14603778, the only one of 5,000 new seeds that failed.

**How it showed.** Of two nodes, the follower's dispatch loop had panicked and recovered. Then the leader's panicked for good, and no file was indexed for over two minutes.

**Cause.** A leader hands over only to a node where that loop has not panicked, so that a loop which panics everywhere does not keep the lead moving. The follower counted as such a node for five minutes.

**Fix.** After five panics at the longest pause, which is about a minute, it hands over to any follower.

**Wrong at first.** Doing so every minute left a cluster whose loop panics on every node without a leader for a quarter of the time, which the second test caught. The wait now grows fourfold each time.

**Cost.** Such a loop moves the lead a few times, for about 12 s each, where it stayed put.

**Tests.** `a_leader_whose_loop_keeps_panicking_hands_over_to_a_node_where_it_did_so_earlier` and `a_loop_that_panics_on_every_node_moves_the_lead_seldom` in `catalog/tests/catalog/half_broken.rs`, in simulated time.

**Duties too.** In one of 300 new seeds with a doomed loop, a node that had recovered still declined that loop's duties for five minutes. When all declined, the broken one kept them.
A decline now says whether the loop has since run for 10 s, its longest pause, and such a node comes before one where it still panics.

| Not chosen | Why |
|---|---|
| A loop that keeps panicking ends its process | One input that makes a loop panic everywhere would then end every node, and searches with them |
| No five minutes: decline only while the loop is down | A loop that panics only on the leader would move the lead for ever |
| The duty goes to the node that failed longest ago | Each panic would then be news for every node |

**Tests of that.** `duties_go_to_a_node_whose_loop_has_recovered_before_one_where_it_still_panics` in `catalog/tests/catalog/half_broken.rs`, and the seed in `simulation/tests/simulation.rs`.
