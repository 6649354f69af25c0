# On hundreds of nodes every hunt waited for four keepers

**Found by** a developer (a model), at [Harborline's peak on 240 one-core machines](../one-core-machines.md).

**Showed.** With no fault, hunts had a p50 of 2.5 s and a p99 of 4.6 s. With no files landing they had 0.20 and 0.73 s. Four machines were at 100%, and the others at about half. Every answer was right.

**Cause.** Only 64 nodes kept the filters of their own segments. The rest left theirs to four keepers, which had to read back the keys of three quarters of all that landed, on one core each.
A late keeper is waited for, so most hunts waited the full 3 s and then probed those segments all the same.

**Fix.** In a cluster of over 64 nodes, all 64 share the filters of the other writers' segments. And a hunt waits 0.6 s for a late keeper before it begins to probe. [The options](../late-keepers.md#over-64-nodes).

**Test.** `in_a_large_cluster_no_keeper_reads_much_of_what_the_other_writers_leave`, in which the busiest keeper made 36 reads and now makes 7.

**Cost.** Those keys are still read back, so a hunt there waits for one read of the newest segments.
