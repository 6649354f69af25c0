# A node whose clock was never set could not join

**Found by** the tester of the core (a model).

**Showed.** At 1970 it could neither call nor be called, and took the lead from a lone node.

**Cause.** The library makes certificates valid from 1975.

**Fix.** They are valid from 1970.

**Test.** `a_node_whose_clock_was_never_set_accepts_its_peers`.
