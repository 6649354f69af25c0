# The end of a time was ignored

**Showed.** `p.m.`, `GMT +02:00` and whatever followed `:123` were dropped.

**Cause.** The scanner stopped at what it did not know.

**Fix.** It reads those. In a value, a last word with a dot, a digit or a foreign letter makes the time a guess.

**Test.** `all_that_follows_a_clock_is_used` in `records/tests/reading/own_times.rs`.
