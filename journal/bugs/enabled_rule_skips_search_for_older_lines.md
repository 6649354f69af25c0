# A rule that was enabled again trusted its earlier search

**Found by** the tester of rules and alerts (a model).

**Showed.** It paged with a count of 1, for a window with five more lines from while it was off.

**Cause.** The first search had covered time that was then to come.

**Fix.** Searches start over whenever the rule has missed lines.

**Test.** `a_rule_that_was_disabled_searches_again`.
