# A message that always got 410 or 429 blocked its rule

**Showed.** No later alert of its rule was sent. Each retry also made the whole destination rest, for an hour after a 410.

**Cause.** Both answers were taken to speak only of the receiver.

**Fix.** Such a message is set aside like any other, and stays pending. That alone would have let each retry close the destination again, so:

- Once the receiver has accepted something else, a rest that a set-aside message earns holds only for that queue. Until then it goes last,
  unless other messages are being refused too. Always going last starved it under a real rate limit.
- After the first rest that follows an accepted message, what has failed for longest goes next. In plain turns one rule got every slot.
  Test of both: `what_a_rate_limit_set_aside_is_delivered_while_other_alerts_keep_coming`.
- The rest after a 410 starts at a second and doubles to an hour. Retries of what was set aside never lengthen the destination's.

**Test.** `a_message_that_always_gets_a_plea_for_less_holds_up_no_other` in `alerts/tests/alerts/http.rs`, and the last two of `rejections.rs`.

**Costs.** A receiver that is really gone gets up to 30 requests in the first two hours, and then two an hour. A rate limit that lasts 15 s
cuts a digest into several. A `Retry-After` for a message that is not set aside yet is obeyed, so it delays the others twice.

**Open.** While a real limit stays reached, each refusal halves a digest that was set aside, so those take more slots than they get and an old
alert can wait until the load ends (`known_issue_rate_limit_cuts_digests_up`). With two rules at one message in 20 s, Slack got about 170 of 240 alerts in
20 minutes, against 237 when a 429 set nothing aside. But then a message that always got 429 blocked its rule for good, and a webhook's second rule got nothing.
Three orders of turns were tried. Left to try: cut a digest only if another message was accepted right after it was refused.
