# A node that lacked a source's volume or profile took its files and slices

**Found by** a tester of the last fixes (a model).

**How it showed.** Every hunt that was sent to such a node was partial, with "deleted" for files that were there. Alerts were late.

**Cause.** One node's failure to read a log file was taken for a fact about the file. And a node that fails at once is the first to ask for the next lease.

**Fix.** Searches try the block on other nodes, and the dispatcher keeps a file from the nodes that have failed it. See [the rule](../views-of-a-directory.md#the-rule).
Avoiding the whole node was not tried: a file that is really gone would have every node avoided.

**Test.** `one_node_that_can_read_the_logs_is_enough_for_a_whole_answer` and `a_file_goes_back_to_a_node_that_failed_it_only_if_all_did_or_no_other_asks`.

**Cost.** A round of reads for each such node that a block meets, and a pause of 0.25 s for a file, which doubles with each. Past eight such nodes, an answer can still be partial.
