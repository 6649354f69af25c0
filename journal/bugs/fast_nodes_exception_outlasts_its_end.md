# An exception that is made through a node whose clock is ahead lasts that much longer

**Found by** a tester (a model).

**How it showed.** An exception for five seconds is made through a node whose clock is two days ahead of the store's. Its end is taken from that clock, so it excuses lines for two days, also after that node has gone (P142; P54, safety depends on no clock). The control is the same exception through a node with the right time.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/exceptions.rs:75 (environment.now, the node's own clock).

**It stands.** No fix has been tried.

**Test.** `known_issue_fast_nodes_exception_outlasts_its_end`, which is expected to fail.
