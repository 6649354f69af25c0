# An erased line stays in a scheduled rule's alerts if its log was rotated, or had no copy

**Found by** a tester (a model).

**How it showed.** Only a scheduled rule had matched the line. After a rotation, or for an object without a copy, its alerts kept the text.

**Cause.** An entry notes only the names under which it has alerts of its own. And a text whose lines are lost has no records, so it was taken never to have alerted.

**Fix.** A dismissal also looks under the text's first name and its links, in its source and in the one that it was split from. It looks for a lost text's alerts too.

**Test.** `a_line_that_only_a_scheduled_rule_matched_is_erased_after_a_rotation_and_without_a_copy`.

**Cost.** A name that a log had only between its first and its last is still not known.
