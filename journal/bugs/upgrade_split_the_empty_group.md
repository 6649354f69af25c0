# An upgrade split the group of an empty value

**Showed.** To a tester of fixes, a model. After an upgrade from 698e884, `user=""` missed a threshold, alerted again in a muted span, and gave two false `lt` alerts.

**Cause.** 4db0539 gave the empty value a new key, and the old matches and mutes stayed under that of the missing field.

**Fix.** Matches that an earlier version grouped are marked. A new group with an empty value starts with those matches and mutes. Matches that await a verdict move rather than being copied, and the group that they leave gives no `lt` verdict for their windows.

**Options.** Doubting both keys loses the counts. The old windows kept few lines, so the two cannot be told apart again.

**Test.** `a_group_that_an_earlier_version_kept_for_an_empty_or_missing_value_goes_on_for_either`, in `rules/tests/rules/counting.rs`.

**Cost.** Where logs have both empty and missing values, the matches from before the upgrade count for either, as they did then. A group that was spilled before its first new match is not taken over.

**Since then** this fix was replaced, and what was open ended: [counting never forgets](../counting-never-forgets.md).
