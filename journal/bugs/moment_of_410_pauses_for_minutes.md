# A receiver that answers 410 for a moment gets nothing for minutes

**Found by** a tester (a model).

**How it showed.** A receiver answers 410 for half a second, as during a deployment, while eight rules are sending. Each of those answers doubles the pause, so nothing is sent for 128 s, where the manual says one second. That breaks the two minutes of P80, and i/alerts' "left alone for a second, then twice as long each time". In the control one rule is sending.

**Cause**, in the code of 0.5.0: alerts/src/delivery/throttle.rs:163 gone() doubles for each request that was already in flight.

**Fix.** Only the answer to a request that began after the latest pause lengthens it. A message that is set aside had the same mistake in another form: its pause went by all its failures, so one 410 after an outage of ten minutes cost an hour. It now goes by its 410s alone.

**Test.** `a_moment_of_410s_costs_seconds_whatever_is_under_way_or_came_before`.
