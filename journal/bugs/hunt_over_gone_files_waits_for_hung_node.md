# A hunt over deleted local files waits for a node that has just hung

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** It took 8 to 11 s, where hedging had answered in 0.1 s.

**Cause.** Since [views](../views-of-a-directory.md), an unreadable block is tried on every node, the hung one too.

**Fix.** None yet.

**Test.** None.
