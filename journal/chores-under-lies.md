# Chores under false answers, on real processes

The simulation's `--chores` has no HTTP client, so it cannot show how a real reply is classed. `spoor-lab check --chores` plays the same on real nodes, each behind a drill's gateway.

| Option | |
|---|---|
| More faults in the ordinary check | Changes what every seed does. Its judge also excuses the gaps of lost files, which is where a false 404 hides |
| **A load of its own, in which no line is ever truly lost** | Any gap that outlasts the fault is a bug, so the judge is a comparison of two sets. It keeps no history |

Twelve episodes on two nodes, seeds 1 to 3, with lies of 3 to 12 s and two logs that are rewritten:

| Program | |
|---|---|
| 51c1bb43 | Seed 3 doubled a line, under false 404s for segments. The others passed |
| Format 5 | All passed |

A short lie could end before the next poll found the writes. So lies now last 7 to 14 s, and four logs are rewritten.
That did not make it keener: 51c1bb43 again failed one seed of three, the second, in the same way. So CI's seed 1 alone would not have caught it.
