# Alerts that were set aside in an outage never got past a rate limit

**Showed.** A webhook was down for 30 s during a storm, and then took a few messages at a time and answered the rest with 429. It got the
same first messages again and again, and the backlog stayed.

**Cause.** What is set aside was sent ten messages at once, and counted only if all of a turn was accepted. A 429 does not make the turn smaller.

**Fix.** Those messages go one at a time, and the ones before a failure count as delivered.

**Test.** `what_was_set_aside_in_an_outage_gets_past_a_rate_limit_once` in `alerts/tests/alerts/rejections.rs`.
