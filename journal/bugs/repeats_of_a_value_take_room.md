# Repeats of one value fill a counting rule's room

**Showed.** In [a second reading](../second-readings.md) of a test. In a rule that counts distinct values, 3,000 matches of one value in 50 minutes are stored in 140 kB, where 698e884 took under 1 kB.
With a budget of 10 kB they are forgotten, and a late match of another value raises no alert. With the default limits that should take about 3.3 million matches of one group
in a day, which is calculated from its 256 MiB. The status reports the loss.

**Cause.** 698e884 dropped a match that lay between two of the same value at most a span apart, since it adds nothing to any window. That went in 6eea2c8, when counting began to
[keep its inputs](../counting-keeps-its-inputs.md), and the test was changed to another rule.

**Stands.** No fix has been tried. Dropping repeats again must keep live and historical matches apart, and keep those next to a span that has alerted.

**Test.** `known_issue_repeats_of_one_value_take_room` in `rules/tests/rules/counting.rs`.
