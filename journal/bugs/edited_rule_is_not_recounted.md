# Indexing again skipped lines that an earlier version had counted

**Found by** the tester of rules and alerts (a model).

**Showed.** After an edit and `source reindex`, a threshold missed its alert, and `count < 3` alerted on six lines.

**Cause.** A counted line was known by the rule's ID alone.

**Fix.** It is known by the ID and the shape, and no two lives of a rule share a shape. Their alerts have different IDs, since both may show one line.

**Test.** `lines_that_a_former_rule_counted_count_again_once_and_alert_under_an_id_of_their_own`.
