# Slices of an aggregate built huge tables in the node

**How it showed.** One `count by` over three arrays took a node of two cores to between 3 and 5 GB.

**Cause.** Each slice could build a table of 512 MiB, and one block can be enough for that.

**Fix.** As for [a sort](sort_outgrows_search_memory.md). A slice whose table passes 48 MiB within a block is dropped, and done again in a process
that waits for room in the workers' budget.

**Test.** `a_block_that_makes_a_huge_table_is_left_to_a_process_that_then_ends` in `crates/search/tests/cluster/bounds.rs`.
