# A rule that was added again gave false verdicts after a reindex

**Found by** the tester of rules and alerts (a model).

**Showed.** One late line among five others paged as `count < 3`.

**Cause.** The emptied rule had its old shape, so the reindex skipped its lines and yet marked their times as read.

**Fix.** As for [an edited rule](edited_rule_is_not_recounted.md).

**Test.** `lines_that_a_former_rule_counted_count_again_once_and_alert_under_an_id_of_their_own`.
