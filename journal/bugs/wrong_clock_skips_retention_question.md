# A node with a slow clock did not ask before a large expiry

**Found by** the tester of the core (a model).

**How it showed.** A slip of `3d` for `30d`, sent to a follower that was a year slow, was taken at once.

**Cause.** That node worked out the loss by its own clock.

**Fix.** The range starts at the source's present bound, and ends by the later of the node's clock and the retention clock.

**Test.** `a_node_whose_clock_is_slow_knows_what_a_shorter_retention_would_expire` in `crates/indexer/tests/indexing/retention.rs`.
