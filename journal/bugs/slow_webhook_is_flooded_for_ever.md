# A slow webhook was flooded for ever

**Found by** a tester (a model).

**Showed.** A receiver needed 3 s for each of 30 messages. Its queue only grew, and no answer came in time again.

**Cause.** A timeout counted only against its message, so eight requests stayed open however many timed out.

**Fix.** The queues that got no answer share one request and one pause. Two first timeouts in a row bring the other queues down
to one request too. Both numbers grow as messages are accepted.

One limit for the whole destination would be simpler, but a message that a firewall drops in silence would then hold the only
request for 15 s at each retry. Without the pause, a receiver that needs 10 s still had 11 of 30 alerts to come after 20 minutes.

**Tests.** `a_receiver_that_falls_behind_is_sent_less_until_it_has_caught_up` and
`messages_that_get_no_answer_hold_up_no_other_rule` in `alerts/tests/alerts/overload.rs`.

**Cost.** A rule whose message got no answer shares that one request until one of its messages is accepted.
