# A repeated hunt was not refused by a node without the store

**How it showed.** A new hunt was refused at once, and a remembered one held.

**Cause.** The refusal waited for the check of the files.

**Fix.** The first failure ends both.

**Test.** `a_repeated_hunt_is_refused_as_soon_as_a_new_one_by_a_node_without_the_store` in `crates/search/tests/cluster/resident.rs`.
