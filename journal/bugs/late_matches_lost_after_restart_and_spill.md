# Late matches were spilled under the wrong times

**Found by** the tester of rules and alerts (a model).

**Showed.** After a restart and a flood, the fifth late match of a group raised nothing.

**Cause.** Loading appends matches unsorted and marks the group. A later stored change without matches cleared the mark.

**Fix.** The mark stays.

**Test.** `late_matches_that_were_stored_out_of_order_are_spilled_under_their_own_times`.
