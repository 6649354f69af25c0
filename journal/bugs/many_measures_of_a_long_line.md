# 64 measures of a long line took a node past 2 GB

**Found by** a tester of access, a model.

**Showed.** On a line of 30 MB, `stats` with 64 measures of `@raw`, or `sort` by 64 of them, took 2.0 to 2.1 GB before it was refused.

**Cause.** A table was weighed only after each line, and one line was copied for each column.

**Fix.** It is weighed after each measure, group key and sort key.

**Test.** `many_measures_of_a_long_line_stay_under_two_gigabytes`.

**Cost.** One comparison for each measure and line, which was not timed.
