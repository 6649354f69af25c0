# A mentioned date redated the lines after it

**Showed.** `Last-Modified` in a ModSecurity entry dated its verdict 2019.

**Cause.** Any time in a line was that line's own.

**Fix.** Below an entry with a plain time, a labelled one counts only if the log runs forward by it. Where all times are
labelled, each counts.

**Test.** `a_date_that_a_later_line_mentions_is_not_its_time` in `records/tests/reading/own_times.rs`.
