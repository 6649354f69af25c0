# A source whose reads hang can hold every thread of a cluster for over a minute

**Found by** a tester (a model).

**How it showed.** Reads of one source's objects hang while its files keep landing, in a cluster of five nodes. Each hung batch is passed on to node after node, and only its last holder's timeout counts, so the source holds every thread of the cluster for longer than one timeout, and a sound source's lines wait as long. Breaks indexing.md ("Its batches end after 60 s. Its files are then tried one at a time, on at most a quarter of the threads"); on a single node the same lines wait for one timeout only.

**Cause.** A read that got no reply held its thread and its whole batch for 60 s. The overdue lease went to node after node, and only the last holder's timeout counted.

**Fix.** A first try gives a silent source 2 s, and the batch goes on without it. Later tries wait without a thread. A lease that was late on two nodes stays with the third until its reads time out. See [the design](../faults-of-one-file.md).

**Test.** `a_source_whose_reads_hang_holds_no_thread_and_no_file_of_another`, `a_source_that_is_silent_to_two_nodes_shares_no_batch_until_a_file_is_read` and `a_lease_that_is_late_everywhere_takes_three_nodes_before_its_reads_time_out`.

**Cost.** On a store that takes over 2 s for every request, first tries are wasted, and the source gets about half of the threads.
