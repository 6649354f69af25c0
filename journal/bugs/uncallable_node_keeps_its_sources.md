# A node that could not be called kept its duties

**Found by** the tester of the core (a model).

**Showed.** With a follower's port shut, notifications for its sources got 503, and `source reindex` and `status --wait` never ended.

**Cause.** Membership needed only the node's own calls.

**Fix.** Every 5 s a follower asks its relay or the leader to call it back, and a second node if that fails. After two failed rounds it leaves the member list, and `status` gives the cause.
A node of an earlier release gives no answer, which counts for nothing.

**Left.** A cut between just two nodes, each of which the leader can call, is not noticed.

**Test.** `a_follower_that_cannot_be_called_holds_no_duty_unless_it_is_alone`.
