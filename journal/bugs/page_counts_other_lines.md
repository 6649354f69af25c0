# Counts were of other lines than the search

**Showed.** "count all matches" dropped a `where`. An aggregate that `where` emptied said that no line matches. With bounds such as
`2025-10-10T10` the histogram counted whole days.

**Cause.** The page cut the query at its first bar, took no rows for no lines, and read bounds with `Date.parse`, replacing those that it
could not read.

**Fix.** Counts use the `matching` filter and the bounds of `POST /outline`, and always send the user's own bounds. An empty table says that
the query leaves no row.

**Test.** The last three tests of `pivots.test.js`.
