# Scheduled rules

## The problem

A rule judged each line once, as it was indexed. So nothing could alert on a host that had gone silent, on two measures at once, or on a subsearch. In a trial as a new user, that was the surest reason to stay on Splunk.

Running a search on a timer is easy, and gives wrong answers in three ways. It misses lines that are not indexed yet. It takes an unreadable file for silence. And a crash, or two nodes that both hold the timer, skips a period or pages twice.

## The rule

> A period's alerts and its rule's progress are one commit, which is refused if the progress has changed since it was read.

Each enabled rule has one register: a time through which its periods were tried, and the stretches of them that are owed. Any node may search any period any number of times, and only one verdict lands.
A node that finds a register at another version than it knows drops all that it had built on it. That one step covers a rival, a commit whose answer was lost, and a rule that was removed and added again.

The commit that saves the rules makes and deletes these registers. My first plan kept a "scheduled since" time in the rule book and let the duty make them. A stale node could then have made a deleted register anew and
recorded a period twice, so every commit would have had to check the book's version too. With the save in charge, the duty only ever swaps a version that it has read. A cluster with no such rule does not even read the book for them.

## Choices

| Question | Chosen | Lost, and why |
|---|---|---|
| What a partial answer raises | Nothing. The period is owed | Its rows: under `NOT`, `max` or `count <`, a missing line makes a row, so those are the false ones |
| What a stuck period holds up | Nothing. Owed periods are retried in turn, at no more than the rule's own rate | One cursor: a failed file is a gap until it is dismissed, and would have stopped the rule for good |
| When a period is due | When the lag has passed its end and a `delay` | The lag alone: it starts when a file lands, and every shipper buffers. `late_lag_seconds`: it is hours in a large bucket |
| Which text judges an open period | The newest | The one in force at its end, as in counting: a query that is over the scan limit could then never be mended |
| `now` | Written into the query's text for each period | A clock in the evaluator: it would have to reach workers, subsearches and the cache of answers. With text, the searcher changed by one flag, for the lane |
| Too many rows | The first 1,000 alert, and one alert says that there were more | Not judged: whoever can write 1,001 lines could then silence the rule |
| The sources of a rule that names none | `*`, which only a right to all covers | Their names: with 10,000 sources, each alert and each section in the catalog would list them all |
| Who runs the rules | One duty | One for each rule: commits could not be shared, and each change of members would hash a thousand duties. Workers spread the searches anyway |
| Samples | Refused, with a pointer to the backtest | Running subsearches, lookups and aggregates over local files would be a second engine |

A search only warns of expired lines. That is not enough here: a period that is owed for days would in the end be judged on what retention had left, and its gap would expire too. So such a period stays not judged.

## The load on the catalog

A round of one second makes at most one commit, with one batch for all rules. A period with no rows need not be stored at once, since searching it again harms nobody, so those are stored every 15 s.

One node with four cores had 400,000 lines in a directory. A thousand rules each hunted one word every 20 s, and a tenth of them found a line. A client hunted beside them, 25 times a second.
Runs of 40 s without and with the rules took turns, on a machine whose load from other work went from 29 to 94.

| | Without the rules | With them |
|---|---|---|
| Periods judged | 0 | 2,000 in each run |
| Writes of the catalog's head | 12, 11, 10 | 15, 14, 17 |
| The hunts' median, in ms | 4.1, 9.1, 9.5 | 8.5, 9.5, 9.7 |
| Their 99th percentile | 7.8, 19.4, 82.1 | 17.6, 17.9, 18.6 |

The waits follow the machine's load more than the rules, so they show only that the effect is not large. It was not measured on a cluster or with heavy scans.
`a_thousand_rules_share_their_commits` holds the number of commits, in simulated time.

## What is left

- [Late lines and partial answers](late-lines.md) have since changed when a period is judged, and how often.
- A window of a day at a schedule of five minutes reads each line 288 times, unless summaries or the index answer. Keeping each slice's partial aggregate would save that, and would have to notice every late file.
- Erasing a line does not reach these alerts.
