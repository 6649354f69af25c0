# A hunt over deleted local files waits for a node that has just hung

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** It took 8 to 11 s, where hedging had answered in 0.1 s.

**Cause.** Since [views](../views-of-a-directory.md), an unreadable block is tried on every node, the hung one too.

**Fix.** A file that the ledger marks as gone gets no second opinion, since its listing has asked every node.
Counting a silent node as asked was rejected: one that is only slow, and alone has the volume, would make answers partial.

**Left.** Until the next listing has marked the file, a hunt still asks every node.

**Test.** `a_hunt_that_meets_a_gone_file_does_not_wait_for_a_hung_node`.

**Cost.** A lookup in the ledger for each local block that cannot be read.
