# Subsearches

A team that had found an address could not ask what its users did, except by copying their names into a second query.

## Binding before planning

The coordinator takes one snapshot, runs each subsearch on it, and parses the query again with their values in place.
So the planner, the workers and the matcher see an ordinary filter, and nothing new is sent. A later page runs them again on the first page's snapshot.

A subsearch that ends in `fields f` runs as a count by `f`, so that workers send each value once. Its gaps are the outer answer's: a missing value can hide a line of any time, or under `NOT` show one.

## What a trial found

In 74140635, a subsearch with a misspelt column gave nothing, or under `NOT` everything, and the answer was complete with no hint. Hints are only sought for an empty answer, and only for the outer query.
An empty subsearch is often right, so it is no error. The answer now always has a warning that names it.

## Left out

That build probed a wide choice value by value, as a sweep does, which needs a new field in the job. Here all the values share one plan, so each segment that a router names for any of them is asked for all.
Use `spoor sweep` for thousands of indicators over a year. Its stored lists and `lookup` are not here either.
