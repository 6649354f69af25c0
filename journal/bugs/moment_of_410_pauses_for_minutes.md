# A receiver that answers 410 for a moment gets nothing for minutes

**Found by** a tester (a model).

**How it showed.** A receiver answers 410 for half a second, as during a deployment, while eight rules are sending. Each of those answers doubles the pause, so nothing is sent for 128 s, where the manual says one second. That breaks the two minutes of P80, and i/alerts' "left alone for a second, then twice as long each time". In the control one rule is sending.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/delivery/throttle.rs:163 gone() doubles for each request that was already in flight.

**It stands.** No fix has been tried.

**Test.** `known_issue_moment_of_410_pauses_for_minutes`, which is expected to fail.
