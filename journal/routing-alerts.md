# Routing and grouping alerts

A trial found that every channel got every team's alerts, and that 21 like alerts opened 7 incidents. These choices were settled by argument.

## Where a route's facts are kept

Any node counts a backlog from the catalog's summaries, without reading an alert, and must come to the same count as the node that sends.

| The tags and source come from | Fault |
|---|---|
| The rule and source as they are now | An edit changes which old alerts count. A lane then waits for alerts that are not there, or passes over some |
| The alerts' own object | Status would read every batch, and a damaged one could not be routed |
| A list of destinations, chosen by the indexer | A destination that is added during a job misses its alerts, and so does a replay |
| **The summary** | 8 bytes a tag and the source's name, for each section |

A rule could have megabytes of tags, which must not reach the catalog, so past 100 it passes for having any. That sends too much, where a limit would have refused a saved rule.
The topics trail the batch's appendix, from format 6 on. An old batch that gets its appendix later gets none, since a cursor has already counted it without.

Counted alerts of different sets of sources now get sections of their own. In one section, a team would have been sent its neighbours' too.

## What a repeat becomes

| Option | Fault |
|---|---|
| Send it to PagerDuty under the group's key | Does nothing for Slack, and pages again once the incident is resolved |
| Hold it until the group ends, and send a summary | Two pages for one incident, and an hour of "backlog" that sets off the alarms |
| Mute it when it is recorded | Indexers share no state, so each would let its own first alert through |
| **Pass over it at delivery** | Each destination keeps a table of open groups |

The table is written only after the receiver has accepted the first message, so every failure errs towards one more message. A group covers
a closed range of times. With only an end, one alert recorded under a clock set to next year would have muted its group for a year.

To tell repeats from news, a turn must read its alerts, and a turn that is read whole is limited to 64 sections. With a pause of up to a minute
between messages, a storm of new groups would then have fallen behind without bound. So a turn reads that much, and if any of it is news, its
message covers all that waits. If none is, only what was read is passed over.

A webhook's receiver is a program that was promised every ID, so it gets all, with their groups.

At first a message muted every new group that it covered. A trial had sixty share one incident that showed three lines, and each was then silent for an hour.
Now only the three that it shows are muted, so the others page again when they next alert.

## A route that takes nothing

The page offered "Tags, or all", and the tag `all` got no alert.

| Option | Fault |
|---|---|
| Take `all` for every alert | A rule may have that tag, and a typo such as `gren` is as silent |
| Refuse any tag that no rule has | Destinations are often set up before their rules |
| **Warn of each, for as long as that lasts, and refuse those that read like several** | |

## A removed destination

A route cannot change, so people remove a destination and add it again, and its delivered alerts then read "no destination". The state of an alert follows from a destination's
settings and cursor, so the removal keeps the settings, without the secrets, and the first 200 runs of alerts that were waiting. A mark on each alert would have meant
rewriting every batch. The first version kept the whole cursor, which is 65 registers if 42,000 rules wait, and every node would have held a hundred of those.
