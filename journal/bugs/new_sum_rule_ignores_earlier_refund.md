# A new sum ignored a refund from before its save

**Found by** the developers (models), as a known issue.

**Showed.** A charge of 100 paged just after a refund of 90.

**Cause.** Only windows that wait searched for older lines.

**Fix.** A sliding sum does too. A new sum's first alerts wait for that search. See [counting every window](../counting-every-window.md).

**Test.** `a_sliding_sum_counts_the_values_that_were_indexed_before_its_rule_was_saved`.
