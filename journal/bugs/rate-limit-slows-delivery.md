# A receiver's rate limit delayed alerts several times more than the limit did

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** A webhook took one message a second and otherwise answered 429 with `Retry-After: 1`. Of 500 alerts of 50 rules, 243 had arrived after 180 s. With 25 rules they came in 117 messages.

**Cause.** Each 429 counted as a failure of its message. That lengthened the rule's wait and the shared one, set the message aside after 15 s, and then halved it at each refusal.

**Fix.** A message that was told to wait and is then accepted unchanged shows a limit, for 15 s and two rests. Meanwhile one message goes alone after each rest, with a head start of up to a second.
Only its refusal can count as a failure, and only once its rests add up to 5 s. So a message that is refused for what it holds is still found, and set aside.

**Wrong guess.** Waiting for such a second try to come by itself: rules that had never sent went first, and under rests of a minute the others were set aside before it came.

**Cost and limits.** Under a limit, a message that is always told to wait can rest the whole destination for up to 4 s before it is believed. A receiver that needs over 5 s more rest than it asks for
still gets messages set aside and cut (`known_issue_understated_rest_cuts_messages_up`).

**Tests.** `a_storm_takes_as_long_as_the_limit_demands_and_is_not_cut_up`, `a_lasting_limit_starves_no_rule_and_lets_a_grave_one_pass`.

**Open.** A 429 without `Retry-After` earns a rest of 5 s, so a limit of one a second lets only one message through in each: 140 of 500 alerts after 70 s (`known_issue_limit_without_retry_after_is_slow`).
A rest of 1 s was weighed, and not built. Limits of one message in 6 to 10 s would then need over 5 s more than they get, and have their messages cut. Mending both takes a rest that is learned.
