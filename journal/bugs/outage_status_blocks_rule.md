# A message answered with 401, 404, 502 or 503 blocked its rule

**Showed.** A receiver that gave one message alone such an answer, or a redirect, never got a later alert of that rule.

**Cause.** Those answers were taken to speak of the receiver, so the message was never set aside.

**Fix.** They are *doubtful*: after 15 s the message is set aside, if other alerts are in it or behind it. Treating them as
rejections would also have left out the logs' text, which a gateway with one of two servers down would then never get. So
such an alert stays pending until it is accepted whole.

**Test.** `an_alert_that_is_answered_as_in_an_outage_holds_up_no_other` in `alerts/tests/alerts/rejections.rs`. Two tests of
`http.rs` now expect `Outcome::Doubtful` for a 307 and a 401, with the same reasons.

**Also.** For 410 and 429, see [plea_for_less_blocks_rule](plea_for_less_blocks_rule.md).
