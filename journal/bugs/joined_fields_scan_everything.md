# Backtests of `c-uri` and `User` scanned every source

**Found by** a tester of fixes, a model.

**Cause.** A regression of reading those fields across two of a record's: a host and a path, or a domain and a name. Such a test asked nothing of the index, and it is an alternative to each plain one.

**Fix.** Its text is cut at each mark where the two values may meet, and every piece is required. A host is joined only to a path that starts with a slash, so that is its mark.

**Test.** `a_value_that_may_lie_in_two_fields_still_narrows_a_backtest`.

**Cost.** The marks themselves narrow nothing, so a value of only short pieces may read more blocks than before.
