# A far date was no time

**Found by** a tester (a model).

**Showed.** `9999-12-31T23:59:59Z` was no time for `eval`, and was not later than any other.

**Cause.** Times in text were read as 64 bits of nanoseconds, which end in 2262.

**Fix.** They are read as `WideTime`, of 128 bits. A result that no `Timestamp` holds goes on as its text, so no shape changes.

A time that is written in a `where` still has 64 bits. So `where t > 3000-01-01` cannot tell two far dates apart, though a comparison in `eval` can.

**Test.** `a_time_of_any_year_is_a_time` in `query/tests/query/computed.rs`.
