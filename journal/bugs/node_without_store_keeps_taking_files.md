# A node without the store kept taking files

**Found by** the tester of the promises (a model).

**How it showed.** New files waited 15 to 80 s beside idle sound nodes, while others lacked the store.

**Cause.** Duties go by the member list, but leases go to whoever asks. Each failed job also doubled its files' pause.

**Fix.** A node asks for no lease while it cannot read or write the index, or is displaced. One that only cannot be called still indexes. A request that was already waiting can bring one more lease in each lane.

**Test.** `a_node_without_the_store_takes_no_file_until_it_has_it_again`.

**Cost.** Such a node resumes up to 6 s after its store is back.
