# A file that several nodes shared waited for ever for its holder

**How it showed.** `sharing::a_partner_whose_reads_hang_holds_nothing_up` failed now and then with "it never came true", in [work that was not
released](../../experiments/unreleased-speed/README.md).

**Cause.** The test hangs the reads of one of three nodes, which by chance may hold the lease and not be a partner. An overdue lease goes only to a
node with a free thread, and the dispatcher counted both partners as busy for as long as the lease lasted. So nobody was free. Of 24 runs that noted
which it was, all 13 with a hung holder stood still for 40 s, and all 11 with a hung partner finished. With partners left out of the load once the
lease is overdue, all 24 finished, 11 of them with a hung holder.

**It came back** with [stripes](../alerts-at-the-peak.md), since no test had been kept. In one seed of the simulation, a node whose reads of `blobs/` hung
took two leases, each with all four other nodes as partners. Those had two threads each, so none seemed free, and both files waited out the two minutes.

The log had no overdue lease, so the first guess was that discovery had not found the files. Breakpoints showed both leased within a second and late 3 s after,
with `pass_on` never called. With the same program and seed, and partners withheld by the debugger from the breakage on, both were passed on after 3 s and the seed passed.

**Fix.** A lease takes a thread only of its holder. It weighs on partners as work, and only until its deadline.

**Test.** `the_files_of_a_hung_node_go_to_the_others_whether_or_not_those_are_its_partners` in `crates/indexer/src/dispatch/service.rs`, for 2 to 9 nodes of
1, 2 and 4 threads. It needs no seed, and fails if partners are counted as before.

**Also.** The unreleased work met faults that are not explained. One sweep under faults did not end in 45 s, on twelve machines. Hunts took 18 and 36 s at
the p99 on ten, with nodes and store near saturation. 7 of 50 other seeds failed its test of stopped workers. Those that it did explain have entries
here: decoding limits that are passed in silence, words invented by decoding, zones in small letters, and discovery on a node that cannot list.
