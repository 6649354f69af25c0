# A node that was cut off from its peers held a search

**Showed.** Once, under load: one search of 101 on a leader without its peers took the whole 28 s of the fault. In a directed run on simulated time,
a node of twelve that had just avoided itself for a failed read took 19 s.

**Cause.** A slice counts as stalled after 0.3 s and its node as silent after 0.4 s. So while the budget for hedges lasted, a silent node's slice was hedged and the
node was never avoided. Each hedge went to the next silent peer and waited twice as long, and each later slice began anew. A node that was busy or
avoided came last in that line. The first run's history does not show whether this was its cause.

**Fix.** Only an attempt that has been heard since its last progress can count as stalled. After two nodes have sent nothing for a slice, the node does it
itself. The directed run takes 2.7 s.

**Guessed wrongly.** That a hedge is enough. The simulation's searches are too small to leave their node, so it never showed this.

**Test.** `a_node_that_is_cut_off_does_not_try_its_peers_one_by_one` in `search/tests/cluster/faults.rs`.
