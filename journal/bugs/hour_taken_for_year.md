# An hour was taken for a year

**Showed.** `01 Mar 10:07:00` was dated 2010.

**Cause.** Any two digits after the month were a year.

**Fix.** Digits that start a clock are none, and a year may follow the clock.

**Test.** `an_hour_is_no_year` in `records/tests/reading/own_times.rs`.
