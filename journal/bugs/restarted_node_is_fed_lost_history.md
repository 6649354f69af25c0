# After a rollback, a restarted node was fed the lost history

**Found by** the tester of the promises (a model).

**How it showed.** The nodes were restarted one by one, the old leader last. The others refused everything until a second restart.

**Cause.** The old leader admitted any node that shared its store, and then fed it a head that the store had lost.

**Fix.** A node admits another only after confirming that the store still holds its own history. Asking whether it is known to be displaced would miss the seconds before it notices.

**Test.** `nodes_that_are_restarted_one_by_one_after_a_rollback_are_not_fed_the_lost_history`.

**Cost.** One conditional read for each admission, beside that of the token.
