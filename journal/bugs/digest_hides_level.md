# A digest hid its gravest alert

**Showed.** After a rule's level was raised, critical alerts that waited behind a low one went to PagerDuty as `info`.

**Cause.** The message took the level of its first alert.

**Fix.** It takes the highest among all the sections that it stands for, for Slack too.

**Test.** `a_digest_has_the_highest_level_of_its_alerts_and_an_inert_group` in `alerts/tests/alerts/rejections.rs`.
