# Large scheduled aggregates that were due together failed each other

**Found by** a tester (a model), as a lead.

**How it showed.** Six aggregates that each fit in the node's search memory ran at once, failed together, and were tried again together.

**Cause.** The duty ran eight searches at a time, whatever they took.

**Fix.** A rule whose search has lacked memory takes turns with the other such rules for 50 periods. Those that wait take no place from small ones.

**Test.** `searches_that_do_not_fit_together_take_turns_and_hold_up_no_other`.

**Cost.** Their first period is late by a failed search. They run one at a time even where two would fit.
