# A message that always got 410 or 429 blocked its rule

**Showed.** No later alert of its rule was sent. Each retry also made the whole destination rest, for an hour after a 410.

**Cause.** Both answers were taken to speak only of the receiver.

**Fix.** Such a message is set aside like any other, and stays pending. That alone would have let each retry close the destination again, so:

- Once the receiver has accepted something else, a rest that a set-aside message earns holds only for that queue. Until then it goes last,
  unless other messages are being refused too. Always going last starved it under a real rate limit.
- After the first rest that follows an accepted message, what has failed for longest goes next. In plain turns one rule got every slot.
- What is set aside joins the round of tries at its end. While other messages are told to wait too, only every sixth refusal cuts a digest.
  Cutting at each one made more digests than the limit let through. Never cutting kept the neighbours of a bad message waiting for as long as another rule was
  always refused (`a_digest_is_cut_although_another_rule_is_always_told_to_wait`).
  Test of these three: `what_a_rate_limit_set_aside_is_delivered_while_other_alerts_keep_coming`.
- The rest after a 410 starts at a second and doubles to an hour. Retries of what was set aside never lengthen the destination's.

**Test.** `a_message_that_always_gets_a_plea_for_less_holds_up_no_other` in `alerts/tests/alerts/http.rs`, `a_message_that_always_earns_a_rest_...` and `a_receiver_that_is_gone_...` in `rejections.rs`.

**Costs.** A receiver that is really gone gets up to 30 requests in the first two hours, and then two an hour. A rate limit that lasts 15 s
cuts a digest into several. A `Retry-After` for a message that is not set aside yet is obeyed, so it delays the others twice.
While a real limit stays reached, digests that were set aside take slots of their own, so fewer alerts get through than if none were.

**Open.** That delay is as long as the `Retry-After`, up to an hour: `known_issue_one_rules_long_rest_delays_the_others`. The first such answer looks the same whether it speaks of the message or of the receiver.
Only sending another message during the rest could tell, and that disobeys a receiver that meant it.
