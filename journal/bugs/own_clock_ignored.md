# A line's own clock was ignored

**Showed.** A day's lines that start with a clock all had the time of the banner above them.

**Cause.** A line with no full date continued the one before.

**Fix.** It takes the date above and its own clock, passes midnight, and is marked as a guess. `260301 10:07:00` is a
date.

**Test.** `a_clock_alone_takes_the_date_above_as_a_guess` in `records/tests/reading/own_times.rs`.
