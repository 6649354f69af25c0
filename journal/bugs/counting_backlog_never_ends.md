# The status showed a backlog that had been counted

**Found by** the tester of rules and alerts (a model).

**Showed.** After a correlation in a shard of its own was edited, `backlog` and `lag_seconds` stayed up.

**Cause.** The partition kept the inputs of the rule that had left it, and its shard passed over their matches without a commit.

**Fix.** They are worked out anew when it is pruned.

**Test.** `a_partition_is_not_behind_by_the_matches_of_a_rule_that_has_left_it`.
