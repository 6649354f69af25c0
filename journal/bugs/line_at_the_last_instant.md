# A line at the last instant was never found

**Showed.** A line dated with the greatest 64-bit time was indexed, and missing from complete answers.

**Cause.** A range leaves out its end, so none holds that instant.

**Fix.** A record's time is at most a nanosecond before it.

**Test.** `the_last_instant_lies_in_a_range` in `records/tests/reading/own_times.rs`.
