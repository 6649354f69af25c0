# A message that was sent without its log text still mutes its `dedup` group

**Found by** a tester (a model).

**How it showed.** A firewall before Slack rejects one alert's line, so its message goes without the logs' text. That message still mutes the alert's `dedup` group, so the harmless alerts of that address bring no message for an hour, and nobody has been shown one of its lines or the address (P140). The control is an alert of another address.

**Cause**, in the code of 0.5.0: alerts/src/delivery/mod.rs:267 notes the groups whatever the Form.

**Fix.** Only a message that was accepted whole notes its groups.

**Test.** `a_message_without_the_logs_text_mutes_no_group`.

**Cost.** A group all of whose lines are rejected has a message without text as often as any rule that keeps firing.
