# The lag was 0 for a source that a node had not heard of

**Showed.** A node that woke from a pause searched a new source with files waiting, and gave a lag of 0.

**Cause.** The lag is taken before the snapshot is confirmed, from the sources known then.

**Fix.** If confirming brings a searched source, the lag is not known. Status confirms first if the leader names a source that it lacks, and what a former leader said of unknown sources is forgotten.

**Test.** `a_node_that_wakes_gives_no_low_lag_for_a_source_that_it_had_not_heard_of` in `cli/tests/operation/nodes.rs`.

**Later.** On a node that was cut off from its peers, that lag stayed unknown, or was above the source's age. Such a node still reads the
catalog from the store, so it now counts from the last time that it asked and the source was not there.
`a_node_without_peers_gives_a_new_source_the_lag_of_its_age` in `indexer/tests/indexing/half_broken.rs` shows it.

Status could also say that it was current and leave out a source that only its own confirmation had brought. It now adds such sources.
That race was seen once under faults, and has no test.
