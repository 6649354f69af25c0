# A routed sweep outgrew the memory for searches

**Found by** a tester (a model).

**Showed.** A sweep of 90,000 networks over 4,000 routed segments made the coordinator grow by 1.4 GB.

**Cause.** Each probe had its own copy of the indicators that the router could not narrow, and counted as 256 bytes.

**Fix.** A router's probes share that list. A waiting piece counts its own lists against the query's memory.

**Test.** `past_a_million_names_the_common_plans_are_shared_and_stay_in_order_with_a_rare_one` in `segment/tests/index/router_limits.rs`.
