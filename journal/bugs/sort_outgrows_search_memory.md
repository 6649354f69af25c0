# The tables of a sort outgrew the budget

**How it showed.** Two `sort`s of 30 million lines took a node with a budget of 1 GiB past 3 GB.

**Cause.** A slice stopped for the size of its lines, but not of its table, and only the coordinator's table was charged.

**Fix.** A slice hands back the rest of its work once its table has 4 to 16 MiB, and a relay at 48 MiB. A large table is put in order away from the
threads that serve.

**Test.** `a_slice_sends_its_table_before_it_grows_large` in `crates/search/tests/cluster/bounds.rs`.
