# A year of two digits was always last

**Showed.** Spark's `26/03/01` was dated 2001.

**Cause.** Only day-first and month-first were considered.

**Fix.** The reading nearest the file's time wins, and is a guess if it is old and the other is plausible too.

**Test.** `a_short_year_stands_where_it_is_nearest_the_files_time` in `records/tests/reading/own_times.rs`.
