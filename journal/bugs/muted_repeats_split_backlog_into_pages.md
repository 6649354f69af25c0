# During an outage of PagerDuty, one rule's muted repeats cut another's backlog into many pages

**Found by** a tester (a model).

**How it showed.** PagerDuty is down for 20 minutes while one rule fires, and another rule's repeats are muted by `dedup`. The muted repeats pass for messages that PagerDuty accepted, so each failed try cuts the first rule's backlog further, and afterwards it opens dozens of incidents within a minute, most for one alert. Breaks "one message stands for all of a rule's waiting alerts" and one message a minute for each rule; without the repeats about nine are opened, however long the outage.

**Cause**, in the code of 0.5.0: alerts/src/delivery/mod.rs:312 counts muted repeats as delivered, which destination/aside.rs:156 takes for proof that the receiver accepts others.

**Fix.** Muted repeats no longer pass for an accepted message. One message that was really accepted had the same effect, since it let the newest stretch be cut for as long as that grew. So each cut, and each lengthening, now needs a new one.

**Test.** `neither_muted_repeats_nor_one_accepted_message_cut_an_outages_backlog_into_many_pages`.
