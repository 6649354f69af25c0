# Many changes of leader hid a rollback

**Found by** the developer of the check of histories (a model), by reading.

**Showed.** A node that missed over 32 changes of leader took a rolled-back index for its own, and put the new commits on top of the lost ones.

**Cause.** The head keeps 32 terms, and anything older passed.

**Fix.** Anything older counts as another history. So such a node must be restarted even if nothing was rolled back. Loading afresh in place was rejected: its caches and uploads under way would still be of the lost history.

**Test.** `a_rollback_is_not_hidden_by_many_changes_of_leader`.
