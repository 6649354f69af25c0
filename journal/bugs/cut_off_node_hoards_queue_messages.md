# A node that was cut off kept taking messages from the queue

**Found by** the tester of the core (a model).

**Showed.** A follower without its peers hid 8 of 30 notifications from the source's new owner for as long as the cut lasted.

**Cause.** It went by its last member list, however old.

**Fix.** A node that no leader has answered for 10 s neither receives nor renews messages. Its other duties go on: they take nothing from their new owner, and ending them in an outage for all would drop what only it knows.

**Test.** `a_node_that_is_cut_off_from_the_leader_stops_taking_messages`.
