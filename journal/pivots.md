# Pivots

## Binding before planning

The coordinator takes one snapshot, reads each list and runs each subsearch on it, and parses the query again with their values in place.
So the planner, the workers and the matcher see an ordinary filter, and a rule gets its lists the same way.

One plan for thousands of alternatives would send them all to every segment that a router names for any. So a wide choice is probed value by value, as a sweep is.
On the lab's scaled-down year, `list(NAME) | count` gave the planted count each time. One run each, at a load of about 100:

| Entries | Lines | `list(NAME)` | `spoor sweep` |
|--:|--:|--:|--:|
| 10 | 64 | 0.5 s | 0.4 s |
| 300 | 2,137 | 2.8 s | 2.8 s |
| 3,000 | 20,513 | 6.8 s | 6.4 s |

## Lookup

| Choice | Why |
|---|---|
| `output` is required, unlike in Splunk | The command line, the page and a saved rule know a query's columns without the list. And a list that gains a column `user` cannot hide that field from a rule |
| No match gives null, even if the line has such a field | Otherwise a log line could supply `owner` and excuse itself |
| All rows of a key count | "The first wins" needs the file's order, which an update by difference does not keep |
| The table travels with the job, cut to the columns asked for | Workers need no access to lists, and large jobs already reach each node once |
