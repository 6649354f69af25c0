# A backtest of long lists took 2.4 GB and was then refused

**Found by** a tester of access, a model.

**Showed.** 8 rules of 100,000 `contains` values, within every limit: two minutes, 2.4 GB and 429 on an idle node.

**Cause.** The filter was compiled into an automaton of 51 MB of literals, and its millions of lookups were planned before any was charged.

**Fix.** Automata of long lists [seek only heads](engines_of_long_lists.md). The plans of one search make at most a million lookups,
and the terms past that rule out no block. The same backtest is answered in full, in 1.2 GB.

**Test.** `a_list_too_long_to_look_up_leaves_the_rest_of_the_filter_to_the_index` in `segment/tests/memory.rs`.

**Cost.** A backtest past that many lookups may be a scan, to which the scan limit applies. A node with much search memory admitted more before.
