# During an upgrade, a query with no range or field gets no second look

**Found by** the tester of the fixes to answers and reading (a model).

**How it showed.** `histogram` and `min(@time)` are complete under the old reading's times.

**Cause.** [The second look](../second-look.md) is taken only for a filter's fields and ranges.

**Fix.** None yet.

**Test.** None.
