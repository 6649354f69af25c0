# A clock in another column was dropped

**Showed.** `Event Date,Event Time` gave midnight.

**Cause.** Only a column called `time` was joined.

**Fix.** A sibling that is only a clock is joined if it is named like the date, or is next to it and no duration.

**Test.** `a_date_is_joined_with_the_clock_beside_it` in `records/tests/reading/own_times.rs`.
