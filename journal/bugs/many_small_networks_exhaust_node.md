# Thousands of small networks exhausted the node

**How it showed.** `src in (...)` with 8,000 networks of 128 addresses took 70 MB for each segment probed.

**Cause.** Each was looked up address by address, in hundreds of segments at once, inside the node.

**Fix.** A probe lists 2,048 such addresses at most, and otherwise also reads the blocks of their neighbours. A filter of over 1,000 lookups runs in
worker processes, a few segments to a slice. The node now peaks at 122 MB.

**Test.** `only_a_few_small_networks_are_looked_up_address_by_address` in `crates/segment/tests/index/requests.rs`, and
`a_query_of_thousands_of_lookups_is_left_to_worker_processes` in `crates/search/tests/cluster/bounds.rs`.
