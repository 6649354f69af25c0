# A file that several nodes shared waited for ever for its holder

**How it showed.** `sharing::a_partner_whose_reads_hang_holds_nothing_up` failed now and then with "it never came true", in [work that was not
released](../../experiments/unreleased-speed/README.md).

**Cause.** The test hangs the reads of one of three nodes, which by chance may hold the lease and not be a partner. An overdue lease goes only to a
node with a free thread, and the dispatcher counted both partners as busy for as long as the lease lasted. So nobody was free. Of 24 runs that noted
which it was, all 13 with a hung holder stood still for 40 s, and all 11 with a hung partner finished. With partners left out of the load once the
lease is overdue, all 24 finished, 11 of them with a hung holder.

**Fix.** None in the product: it has no partners, and a lease weighs only on its holder.

**Test.** None. The hung holder is covered in `crates/indexer/tests/indexing/faults.rs`.

**Also.** The same work met faults that are not explained. One sweep under faults did not end in 45 s, on twelve machines. Hunts took 18 and 36 s at
the p99 on ten, with nodes and store near saturation. 7 of 50 other seeds failed its test of stopped workers. Those that it did explain have entries
here: decoding limits that are passed in silence, words invented by decoding, zones in small letters, and discovery on a node that cannot list.
