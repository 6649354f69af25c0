# Rejected messages of many rules held each other up

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** With a web firewall rejecting 20 rules' messages, none had arrived without its text after 420 s. A critical alert that met one 500 was next tried after 305 s.

**Cause.** All queues that had failed shared one wait, of up to 15 s, and went in turn. It was meant to spare a dead receiver.

**Fix.** A queue whose last answer was a rejection has only its own wait, and does not lengthen the shared one.

**What failed.** Removing the shared wait altogether broke two fault tests: a gateway that was half down got twice the requests, and under a rate limit one rule never had its turn.
So rules that get an outage's answers, such as 503, still take turns until any message is accepted or rejected.
At first only an accepted one ended the turns. A tester of the fixes, a model, then saw a critical alert wait 310 s behind 20 rules that were rejected after an outage of 20 s.

**Cost.** A receiver that answers 500 to all gets a try every 15 s for each rule with alerts waiting, within the limits on rate and on requests at once.

**Test.** `many_rejected_rules_delay_neither_each_other_nor_a_rule_that_failed_once`, `rules_that_are_rejected_after_an_outage_do_not_keep_the_others_taking_turns`.
