# Any number counted from 1970

**Showed.** .NET's ticks gave 1990, and `202603011007` gave 1976.

**Cause.** Both lie in the ranges of nanoseconds and milliseconds.

**Fix.** Both are recognised first. Any other number that may as well count from 2000, or gives a time years ahead, is a guess.

**Test.** `a_number_may_be_no_count_since_1970` in `records/tests/reading/own_times.rs`.
