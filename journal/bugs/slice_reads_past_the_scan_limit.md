# A slice read past the scan limit

**Showed.** A hunt with `max_scan_bytes` of 2 MB read all 29 MB that it found, and was complete. The answer was right.

**Cause.** Only the coordinator knows the limit, and it looked between slices. A probe reads up to 32 of the blocks that it finds, or four for each segment.

**Fix.** The coordinator counts the most that the slices under way can read, at 4 MiB for each block that it has not seen. If new slices could then pass the limit, they hand
back the blocks that they find. Those have exact sizes, and are sent out only while they fit. The bytes that a hedge reads again are not counted.

**Cost.** Near its limit a query takes one more call to a worker for each block that it finds. A probe counts as 128 MiB, so the default of 1 TB is near only with thousands under way.

**Not chosen.** A share of the limit for each slice. Relays would have to divide it, and a share smaller than a block reads nothing.

**Test.** `no_query_reads_past_its_scan_limit_and_one_that_just_fits_is_complete` in `search/tests/cluster/limits.rs`.
