# Delivery stayed with the one node that could not deliver

**Found by** the tester of the core (a model).

**Showed.** One node of three lacked the receiver's authority, or had a clock that the receiver refused. No alert arrived until it was stopped.

**Cause.** Only a failure to read alerts counted against the node.

**Fix.** A node whose messages have all failed for 25 s declines the destination. No answer says whose fault it is, so every kind counts but a plea for a pause, which the next node would not know of.
So a dead receiver moves the duty too, and `status` lists it as declined.

**Wrong at first.** Each move began with short waits again, and a test caught the extra requests to a dead receiver. A successor now starts at the longest wait.

**Test.** `another_node_delivers_for_one_that_the_receiver_does_not_hear_or_turns_away`.
