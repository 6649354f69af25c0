# A node whose reads hung kept getting its share of every scan

Found by a tester of the core, a model, on 1f39d0f.

**How it showed.** On four nodes a scan's median was 0.5 s, 0.6 s with one node dead, and 3.3 s while one's reads of the logs hung.

**Cause.** A stalled slice was hedged, but its node still pulsed, and the loser was cancelled before it could report a failure. Nothing made the node avoided.

**Fix.** When a hedge wins, an attempt that was heard but stood still all that while counts against its node, unless the node has finished a slice since the attempt began.
After three, the node is avoided for 10 s, and again at each further one. Finishing a slice clears the count. Slices that read logs are counted apart from those that read
only the index, which may still be in reach. A hung object has no winner, and under a slow store every node finishes slices, so neither blames a node.

**Wrong guess.** Counting silent attempts too made a node behind a slow link blame its peers.

**Cost and limits.** Every 10 s each coordinator tries the node again, and those scans wait for hedges. A node that can read one source's logs but not another's
is avoided only while it gets none of the first.

**Tests.** `a_node_whose_reads_hang_is_avoided_until_they_work`; `no_node_is_blamed_for_a_slow_store_or_a_hung_object` guards against the opposite.
