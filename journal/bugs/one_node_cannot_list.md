# A node that could not list kept its sources

**Showed.** Nothing in them was indexed, while two sound nodes stood idle.

**Cause.** Duties followed heartbeats alone.

**Fix.** A node declines a duty that has failed for 20 s. See [declining](../declining.md). A discoverer that has panicked is started again within a second.

**Test.** `the_sources_of_a_node_that_cannot_list_are_discovered_by_others` and `discovery_that_has_panicked_starts_again_by_itself` in `indexer/tests/indexing/half_broken.rs`.
