# An edit dropped the matches that waited to be counted

**Found by** the tester of rules and alerts (a model).

**Showed.** A burst that met both versions of a rule never alerted, if the rule was saved while counting was seconds behind.

**Cause.** A shard followed the newest rules before it read its backlog. Disabling, removing or silencing the rule did the same.

**Fix.** Each save has a place among the batches, and shards pass through the saves in turn. See [counting through
saves](../counting-through-saves.md).

**Test.** `a_backlog_is_counted_under_the_rules_of_its_time`, `a_file_that_was_being_indexed_during_an_edit_counts_if_the_new_rule_matches_it`.
