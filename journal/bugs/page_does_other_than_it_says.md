# The page did something else than its screen said

**Found by** a tester (a model), in Chromium. These faults had no scripts. Each fix has a test in `crates/node/page/test/as-shown.test.js` or `alerts-as-shown.test.js`, and all of those failed before it.

| How it showed | Cause | Fix |
|---|---|---|
| Save as rule froze a pattern of sources in silence | A plain rule takes only whole names | The draft and the editor say so. This is a warning: patterns in rules would be a feature |
| Save search, Save as rule and a drag on the histogram used the last query that ran | Each read the address | All read the box and the controls, through one function |
| "count all matches" and a sweep's indicator dropped the ticked sources | Each built its own address | Every search that a click starts goes through `Results` |
| Save search overwrote a colleague's | It never looked | It shows that search, and asks |
| "All shown" overwrote a colleague's verdict | It sent the IDs from when the menu opened | It reads each alert again first, as a single Close does |
| A complete answer was called Partial | A deleted file counted if any source had matches at its time | Its own source must have them |
| A total held unreadable lines "in what was covered" | The status learns of a deletion seconds after a search does, and a gap's label hid that of a loss | The answer's own gaps count too, and the loss's label comes first. Only the first half of the row above is tested, not this race |
| A sweep or a count hid a deleted log | The index counts without reading | The page says which sources have deleted files |
| Exclude took `Admin` with `ADMIN` | `=` ignores case | A value with such a twin is tested by a regular expression |
| A count in the field list did not lead to its lines | Include keeps the stages, and an array counted twice | A row offers its lines, and a line counts once |
| "All time" backtested one period of a scheduled rule | The page sent no start | It sends one |
| A saved range of two hours became all time | It was not among the choices | It is added to them |
| A failing destination, and a file that was cut short, looked healthy | Neither view showed them | Both do |
| Defanged indicators on one line were refused | Only an answered query was swept too | A refused one is as well |

Smaller ones are mended too: short lines keep their start, an alert's row keeps its line, an open alert recovers from an outage, the list of rules keeps its place, and a list's alerts name their indicator.

[Known issues](../../docs/known-issues.md) has the faults that are left.
