# A queue stayed with the one node that it refused

**Found by** the tester of the core (a model).

**Showed.** Nobody read the queue, though the other node could have.

**Cause.** Only errors in listing counted against a source's node.

**Fix.** A failure to receive counts too. So a source whose queue refuses every node moves between three of them every five minutes, as one that cannot be listed does, and is listed anew each time.

**Test.** `another_node_reads_the_queue_for_one_that_it_refuses`.
