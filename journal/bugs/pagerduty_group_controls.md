# A group's control characters reached PagerDuty

**Showed.** Escapes and direction overrides in a counting rule's group were sent as they were.

**Cause.** The window was serialised whole, unlike the line.

**Fix.** Its fields and values go through `inert`, which also bounds their length.

**Test.** `a_digest_has_the_highest_level_of_its_alerts_and_an_inert_group` in `alerts/tests/alerts/rejections.rs`.
