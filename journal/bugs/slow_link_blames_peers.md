# A node behind a slow link did large hunts alone

**How it showed.** In simulation, with half a second of delay on one of six nodes, its hunts used no other node.

**Cause.** Every peer seemed silent for 0.4 s, and was avoided for 10 s.

**Fix.** A silent node is pinged. If most peers answer slowly, the node stops avoiding them and allows for that delay, for 30 s. The first hunt of
each such period still falls back on itself.

**Test.** `a_node_behind_a_slow_link_still_shares_out_large_hunts_and_others_avoid_it` in `crates/search/tests/cluster/faults.rs`.
