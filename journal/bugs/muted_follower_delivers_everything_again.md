# A follower that could not call delivered every alert again

**Found by** a tester (a model), once.

**Showed.** For as long as the fault lasted, each alert reached the receiver more than once.

**Cause.** The node never heard that its duty had moved. Its save hung, and while one is under way it took every change of the cursor for its own.

**Fix.** A save accounts for one new version. A node that finds the cursor changed by another sends nothing more until the leader has answered it.
Stopping whenever a save fails was rejected: an election would then hold up alerts that are recorded.

**Test.** `a_follower_that_cannot_call_stops_delivering_once_another_has_taken_over`.

**Cost.** One call to the leader after a replay or a handover. The alerts of the handover itself can still come twice.
