# An indicator left with the first of its reports

**Found by** a tester (a model).

**Showed.** An address that two STIX objects listed stopped alerting when the earlier one expired.

**Cause.** Only the first statement of an indicator was stored.

**Fix.** The others are stored as reserves, and one takes the first one's place in the commit that removes it. That costs up to two more entries for each repeat, which no watcher loads. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `an_indicator_stands_while_any_report_of_it_does_and_is_hunted_once` in `lists/tests/stored_lists/statements.rs`.
