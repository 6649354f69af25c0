# A source whose reads hang can hold every thread of a cluster for over a minute

**Found by** a tester (a model).

**How it showed.** Reads of one source's objects hang while its files keep landing, in a cluster of five nodes. Each hung batch is passed on to node after node, and only its last holder's timeout counts, so the source holds every thread of the cluster for longer than one timeout, and a sound source's lines wait as long. Breaks indexing.md ("Its batches end after 60 s. Its files are then tried one at a time, on at most a quarter of the threads"); on a single node the same lines wait for one timeout only.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/dispatch/lease_queue.rs:512,559: an overdue lease is reissued to node after node, and an earlier holder's timeout is ignored, so the source is known to hang only when the last holder gives up.

**It stands.** No fix has been tried.

**Test.** `known_issue_hung_source_holds_every_node`, which is expected to fail.
