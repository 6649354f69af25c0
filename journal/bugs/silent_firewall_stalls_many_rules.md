# A firewall that was silent about many rules' messages stalled them all

**Found by** a tester (a model). It came with [the limit for slow receivers](slow_webhook_is_flooded_for_ever.md), and was in no release.

**Showed.** Thirty rules fired on text that a firewall drops without an answer. None was delivered in 20 minutes, and another rule's
alert waited 240 s. 0.5.0 took 331 s for all thirty, and 29 s for the other.

**Cause.** Timeouts were taken for overload, so the rules shared one request and one pause. Each needed five timeouts of its own
before its message went without text.

**Fix.** Five timeouts of any rules are enough to try the message without text. If only that is accepted, the receiver keeps up,
and timeouts lower no limit until a message without text gets no answer either.

**Test.** `a_firewall_that_is_silent_about_the_text_of_many_rules_is_no_overload` in `alerts/tests/alerts/overload.rs`.

**Cost.** Behind such a firewall, a message loses its text at its second timeout, with any harmless alerts that it holds.
