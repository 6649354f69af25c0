# First sightings

Splunk's "previously seen" detections each keep a baseline, which a job must build and refresh. Here the index is the baseline.
The hard part is that a line is in the index by the time its match is judged, and so are the lines of any file that landed with it.

## What "first" means

| Option | Verdict |
|---|---|
| A stored set of combinations for each rule | Not built. It needs a scan to start, grows for ever, and must follow retention and erasure |
| Ask the index before the file's commit | Not built. Two nodes each find nothing and both alert, and every commit waits for a search |
| First by event time, with the alert's ID as the guard | Not built. Of three files that land newest first, the third finds the second as its neighbour, and that has no alert to guard with |
| A scheduled rule with `min(@time)` | Works today, but reads all history in each period, and waits for the lag |
| **First by the order of commits** | Chosen |

A file's lines and matches are one commit. So on one snapshot, a combination is new exactly if the matches past the rule's cursor explain all its lines.
A round reads every such match, also those that it has no room to judge, and searches that snapshot. Alerts and cursor are one commit, so two judges cost only work.

Counting was the first plan: known if more lines are found than are unjudged. That raises a false alert when an unjudged line has already been replaced.
So the texts of up to 32 unjudged matches are hashed too, and any other text settles it. They are compared as beginnings, since a line may have been matched half written.

The matches go in the alert batches as a counting rule's do, but not as tallies. Every counting shard would read those, and they join an array and cut a long value, so no search could be made from them.

## Partial answers

Waiting for a complete answer would let one failed file stop a rule for good. In the simulation most runs have such a file. Alerting at once would page for every user during a backfill.
So a gap that is being filled is waited for, one that may close is waited for two minutes, and any other marks the alert as `unconfirmed`.

## What the simulation found

The ID was first made of the values and the line's time. In 8 of 18 runs with a restore, a value's lines left the index, it came again with the same time, and the ID was used twice. It is now made from the match.
Some of those were matches of a source that had been removed, and its history with it. They are now marked as unconfirmed.
The first judge excused any unconfirmed repeat, which was nearly every alert. It now excuses only those whose search failed.

## Numbers

Three nodes of three cores on a busy machine, and 3 million old lines of 50,000 users with Zipf's law. For a minute, two files a second land with the same new values. In a second minute a node is killed every eight seconds.
All 311 new combinations alerted once in each run, and nothing else did. The wait is from landing to the alert's commit.

| Combinations a search, and spare rows | Load on 32 cores | From an empty memory: median, longest | The second minute |
|---|---|---|---|
| 128, 128 | 150 | 15.6 s, 25.1 s | 6.6 s, 17.4 s |
| 128, 128 | 100 | 7.8 s, 15.7 s | 2.5 s, 6.0 s |
| 256, 4,096, with sets | 110 | 22.9 s, 38.0 s | 4.2 s, 7.6 s |

A new pair of two common values reads every block, since the index knows no pairs. With few spare rows, the common combinations filled each search, and it was repeated over those blocks.
Testing each field's values as a set before the pairs took one such search from 3.1 to 2.0 CPU-seconds.
Larger searches with such sets and more spare rows should therefore have won, and in one noisy run they lost, so the first setting stays. They may have left the hunts' lane, which was not checked.
The target of 10 s is so far met only once the memory is warm. A plain rule took 0.8 s in the second run.
