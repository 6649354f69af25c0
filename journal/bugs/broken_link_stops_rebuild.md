# One broken link stopped rebuilds and waits

**Found by** the tester of the promises (a model).

**How it showed.** While one node could not call another, lost segments were not rebuilt and `status --wait` never returned. `status` showed a sound cluster.

**Cause.** Membership shows that a node can call the leader, and that some node can call it. An order to a discoverer needs a link between two given nodes, and tried it for ever.

**Fix.** Orders use `Catalog::call_member`. While one waits, the node pings its callee every 3 s, and tries the leader and two followers as go-betweens if that fails.
After ten rounds with no way, it leaves the member list and fails its clients' waits. A callee that nobody can call has left the list by then, so the caller is not blamed for it.

| Other option | Why not |
|---|---|
| The caller declines its duty | Notifications and waits on that node still fail, and the next owner may lack another link |
| Always go through the leader | The leader may be the one that cannot call |
| Detours for all calls, in the transport | A node that is cut off from the leader would take leases that it cannot commit. Slices and merges can go to any node |
| Fail every order after 30 s | Written first. Indexing again would then leave the source alone for an hour, though the link was back |

**Test.** `orders_reach_a_discoverer_past_a_broken_link` and `a_wait_on_a_node_that_can_call_nobody_ends_with_that_reason` in the indexer; `a_leader_that_can_call_nobody_gives_up_its_duties_until_it_can` in the catalog.
Against the opposite mistake: `a_node_that_calls_a_deaf_or_dead_one_is_not_blamed`.

**Cost.** A ping every 3 s to each node that is being given orders. It starts with format 5, since earlier releases answer no ping.
