# New nodes never replaced a leader that they could not call

**Found by** the tester of the promises (a model).

**How it showed.** Both followers were restarted while the leader could not be called. It still led 80 s later, and they refused every change.

**Cause.** A node canvasses the members that a leader has told it of. A new node knows none, and none knows it.

**Fix.** A node that has lost the leader for 4 s leaves a card among the catalog's objects, with its address and the epoch in the name. It canvasses those who left one, once they outnumber the leader's followers.
Only live answers count, so the cards of dead nodes depose nobody. The leader's sweep removes cards. A member list in the head was rejected: it lacks the nodes that the leader never heard.

**Test.** `a_leader_that_cannot_be_called_is_replaced_by_nodes_that_it_never_answered`. Against the opposite mistake: `new_nodes_that_are_cut_off_depose_no_leader_that_as_many_follow` and `many_nodes_that_a_slow_store_is_slow_to_admit_depose_nobody`.

**Cost.** A node that is cut off lists the catalog's objects every 4 to 5 s. It starts with format 5. Of two nodes, neither outnumbers the other, so the leader stays.
