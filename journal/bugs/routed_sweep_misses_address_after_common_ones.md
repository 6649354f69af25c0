# A routed sweep missed an address

**Found by** a tester (a model).

**Showed.** A sweep with a time bound called an address never seen, and was complete. It took a router that had named 2^20 members, or had a damaged object.

**Cause.** The indicators that stand for every member were put after the named ones, and a worker then searched a block's addresses as if they were sorted.

**Fix.** A probe's list is a `NamedPlans`, which can be read and sent only in rising order, and a block's addresses are a `BTreeSet`. The bytes on the wire are the same.

Every other binary search in `segment` and `search` was read. Each searches a list that its own constructor sorts, that comes from a `BTreeMap`, or that was stored in order under a checksum. The exception was `Group::new`, which trusted its caller, and now sorts.

**Test.** `router_limits.rs` in `segment/tests/index`, and `a_sweep_past_a_damaged_object_counts_the_blocks_that_its_bound_cuts` in `search/tests/cluster/routers.rs`.
