# A slice reads past the scan limit (open)

**Showed.** A hunt with `max_scan_bytes` of 2 MB read all 29 MB that it found, and was complete. The answer is right.

**Cause.** Only the coordinator knows the limit, and it looks between slices. A probe reads up to 32 of the blocks that it finds, or four for each segment.

**Fix.** None has been built. Each slice would need a share of what is left, and would hand back the blocks beyond it.

**Test.** `known_issue_slice_reads_past_the_scan_limit` in `search/tests/cluster/limits.rs`.
