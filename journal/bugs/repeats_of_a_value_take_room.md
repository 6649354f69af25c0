# Repeats of one value fill a counting rule's room

**Showed.** In [a second reading](../second-readings.md) of a test. In a rule that counts distinct values, 3,000 matches of one value in 50 minutes are stored in 140 kB, where 698e884 took under 1 kB.
With a budget of 10 kB they are forgotten, and a late match of another value raises no alert. With the default limits that should take about 3.3 million matches of one group
in a day, which is calculated from its 256 MiB. The status reports the loss.

**Cause.** 698e884 dropped a match that lay between two of the same value at most a span apart, since it adds nothing to any window. That went in 6eea2c8, when counting began to
[keep its inputs](../counting-keeps-its-inputs.md), and the test was changed to another rule.

**Fix.** Such a repeat is dropped again, if its neighbours have its source and are live or historical like it. They last as long as it would have.
Its time stays, as a step from the one before (`correlator/repeats.rs`), so that a window starts where it did. Equal steps in a row are stored once.

**Wrong guess.** That the times could go too. A window then [starts late and mutes for too long](distinct_mutes_too_long.md), and the model found a missed alert (seed 126).

**Test.** `repeats_of_one_value_take_next_to_no_room` in `rules/tests/rules/counting.rs`, and `the_same_holds_for_values_that_are_mostly_repeats` in the alerts' `model.rs`.

**Costs.** A group takes 12 bytes more. A rule that a temporal rule reads keeps its repeats, since each may become a moment at which it holds.
After a span is shortened, a late match no longer meets repeats that were dropped under the longer one.
