# A sweep of long URLs was refused although it was within the limits

**Found by** a tester of access, a model.

**Showed.** 100,000 URLs of 560 bytes got 429 on an idle node of one core, each time. Half as many were taken, and brought the node and its worker to 2.7 GiB, or 4.6 GiB if their paths had many short parts.

**Cause.** A URL kept its path five times, for its spellings, and the question is charged twice. A worker's matcher had an entry for every token of every spelling.

**Fix.** A URL keeps its path once, and the spellings are made where they are matched. The matcher enters only an indicator's first 12 tokens, and then compares its text, as it always did. A query that can never fit gets 422, with both sizes.

**Result.** The 100,000 are answered on one core, within 1.8 GiB in all, whether their paths have one part, 82 or 290.

**Test.** `a_node_of_one_core_takes_a_sweep_of_long_urls`. `a_sweep_that_can_never_fit_is_not_told_to_try_again` now gives its node less memory, and `a_sweep_holds_as_much_of_the_budget_as_its_urls_take` expects the four copies that are left.

**Cost.** Indicators that share their first 12 tokens are compared one by one with a record that has those too. That was not timed.
