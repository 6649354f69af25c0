# A mute kept the span of an earlier version

**Found by** the tester of rules and alerts (a model).

**Showed.** After a window went from a day to a minute, a burst two hours after an alert raised nothing.

**Cause.** A mute's end was stored.

**Fix.** A new span is applied to all of the rule's groups, in memory and in pages. See [counting through saves](../counting-through-saves.md).

**Test.** `an_alert_mutes_for_the_span_that_its_rule_has_now`.
