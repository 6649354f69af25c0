# `context` by time showed another line

**Found by** the tester of clients and answers (a model).

**Showed.** After a rotation within a second, it showed the new file.

**Cause.** Rotated names were tried only if the present file did not fit.

**Fix.** They are always tried, and two different lines are refused. Cost: one more search for a request with neither `raw` nor `gone`.

**Test.** `a_number_and_time_that_fit_a_rotated_line_too_are_refused` in `search/tests/cluster/surroundings.rs`.
