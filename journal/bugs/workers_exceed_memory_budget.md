# Workers that read giant records took unbounded memory

**How it showed.** Five counts over four records of 32 MB took a node of two cores past 4 GB.

**Cause.** A slice counted as one slot, whatever its blocks, and an idle worker kept the buffers that it had grown.

**Fix.** Such slices wait for a budget of memory, at 24 times the block's size, and their worker ends with them. A worker that finds such a block by a
lookup hands it back.

**Test.** `giant_records_are_read_only_as_many_at_once_as_the_budget_allows` in `crates/search/tests/cluster/bounds.rs`.
