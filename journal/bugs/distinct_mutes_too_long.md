# Dropped repeats moved a window's start

**Showed.** A distinct rule gave fewer alerts over two files than over one.

**Cause.** Repeated values were dropped between rounds, so a window seemed to start later and muted for longer.

**Fix.** The times of repeats are [kept](repeats_of_a_value_take_room.md).

**Test.** `repeated_values_still_say_where_a_window_starts`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** `state_is_bounded_and_says_when_it_overflowed` required the dropping. It now requires that matches which have alerted
take no room.
