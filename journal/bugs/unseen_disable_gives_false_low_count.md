# A rule that was off while counting stalled paged on part of a window

**Found by** the tester of rules and alerts (a model).

**Showed.** Five lines landed while the rule was off and one after, and it paged with a count of 1.

**Cause.** Counting learnt that a rule was off only by seeing it off.

**Fix.** The rule's life says which save last renewed it. See [counting through saves](../counting-through-saves.md).

**Test.** `a_window_that_waits_is_judged_on_all_its_lines_after_its_rule_was_off_seen_or_not`.
