# A rejected message blocked its rule

**Showed.** A receiver that always refused one message, as a web firewall does with a logged exploit, never got a later alert
of that rule.

**Cause.** A rule's lane has one position, which moved only past accepted messages.

**Fix.** A failure that may be due to the content is a *rejection*. From the fifth in a row, the same alerts follow at once
without the logs' text. If that fails too they are set aside, stay pending, and are halved on each try until the culprits
stand alone (`destination/aside.rs`). Leaving out the text alone would not pass a receiver that rejects an ID or a title.
Setting aside alone would let an intruder keep an alert from the receiver for ever by putting `${jndi:` in the line. The bare
message is only ever sent straight after the whole one was rejected, so a receiver that was merely down gets the text.

**Test.** The first three tests of `alerts/tests/alerts/rejections.rs`.

**Limits.** A rule waits about 15 s before it goes on, and longer if each try times out. A rule's alerts are cut into at most
8 stretches while the receiver accepts nothing, and 1,000 otherwise. Past 10,000 stretches a rejected message blocks its rule
again (`known_issue_rejected_message_blocks_its_rule_past_ten_thousand`).
