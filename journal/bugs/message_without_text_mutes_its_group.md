# A message that was sent without its log text still mutes its `dedup` group

**Found by** a tester (a model).

**How it showed.** A firewall before Slack rejects one alert's line, so its message goes without the logs' text. That message still mutes the alert's `dedup` group, so the harmless alerts of that address bring no message for an hour, and nobody has been shown one of its lines or the address (P140). The control is an alert of another address.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/delivery/mod.rs:267 notes the groups whatever the Form.

**It stands.** No fix has been tried.

**Test.** `known_issue_message_without_text_mutes_its_group`, which is expected to fail.
