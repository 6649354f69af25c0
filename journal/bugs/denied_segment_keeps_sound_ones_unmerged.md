# One denied segment keeps sound ones from being merged

**Found by** a tester (a model).

**How it showed.** One small segment of the index is denied, as when its KMS key was disabled. Every merge is then planned with that segment among its inputs and fails, so no sound segment is merged either (with more than two cores, up to 128 are held back), and `status` shows only a growing merge debt (P82: merging keeps up). In the control the segment can be read.

**Cause.** Only a missing or corrupt input was taken out of plans. Any other that could not be read joined each next merge, and the failed merge kept its slot while it paused.

**Fix.** A read of upkeep names its object and bytes when it fails. The planner tries those, and the first byte of each other input, and leaves out what fails until it can be read, which it tries every 10 s. That holds for routers too. The inputs of a merge that fails for another reason rest without a slot. Halving the merge was weighed, but half of a group is often too few to be planned at all.

**Test.** `a_segment_that_cannot_be_read_holds_back_no_merge_or_router_and_joins_them_once_it_can`.

**Cost.** One small read every 10 s for each such segment. `status` still shows it only as debt, and the log names it.
