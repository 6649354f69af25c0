# After an outage, Slack and PagerDuty got their backlog a little at a time

**Showed.** After five minutes of 500s, 1,000 alerts of one rule were still not delivered a minute after the receiver was back.
Before alerts could be set aside, they came as one digest.

**Cause.** What was set aside was halved before every try, also after a success, and each message doubled the rule's pause, up
to a minute.

**Fix.** Once something that was set aside is accepted, the rule's other stretches are tried whole before they are cut again,
and with no pause. They also need four rejections of their own before their text is left out.

**Test.** `people_soon_get_a_few_messages_after_an_outage` in `alerts/tests/alerts/rejections.rs`.

**Limits.** It is up to nine digests and not one.
