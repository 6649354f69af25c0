# Checking the promises from outside

## The problem

A test written by the author of the code shares its blind spots. The checker was written from the requirements, the docs, the
OpenAPI description and a few calls to a running node. Its author had also seen a page of planned crate interfaces, and
read product code only after the checker had landed, to plant faults and to explain findings.

The difficulty is that under load there is no single right answer. A file that is landing may be in a query's snapshot
or not, and a partial answer may leave lines out. A check that is too loose passes everything.

## Decisions

**Judge each file against an interval of versions.** For a query, a file may be in any version from the newest that
some client had seen saved before the query began, to the newest whose upload began before it ended. The lines must
fit one of them exactly. No search over orders of events is needed, because the promise is stated per file. The
alternative, comparing answers only when the cluster is quiet, cannot see a stale snapshot; it was not built. Not
checked: that the versions of different files in one answer come from one commit.

**Every reply is evidence of "saved".** `/files` is polled once a second, too slowly to catch a node that is
milliseconds behind. So a returned line or an alert also proves its commit, and a quarter of uploads are chased: hunted
until one node has them, then on every node at once.

**Each kind of bad file has its own source.** One damaged file makes its source uncovered for all time, which would
excuse every loss. Most answers in a run are partial for that reason (37,374 of 40,936 below, counting limits), yet are
still judged line by line in the steady sources.

**Lag is judged from searches that came too early.** A covered answer that lacks a file proves that the file was
still waiting, with no trust in `/files` or in a node's clock.

**Counting groups hold 4 or 5 lines against a threshold of 5**, one line a file, so a single doubled or lost count shows.

**Lines come from a small generator of their own**, not `spoor-loggen`: a log must be able to grow, and the judge
needs each line's fields without parsing.

## Planted faults

Four nodes, 90 s, seeds 1 and 2. Each fault was caught in both runs, with the checker unchanged.

| Fault | Violations, seed 1 / seed 2 |
|---|---|
| `no-ledger-check` | lines or counts doubled 19 / 28; alerts 5 / 12 |
| `early-deletion` | fresh cursor refused or index gone 34 / 32 |
| `stale-snapshot` | saved lines missing 29 / 13 |
| `both-attempts-accepted` | lines or counts doubled 869 / 1,134; malformed answers 69 / 122; other wrong counts or lines 2 / 4 |
| `stale-memory`, with the checker as it was after the review below | lines doubled 117 / 194 |

Early deletion shows mostly through cursors. A search that has sent nothing starts again on a new snapshot, which hides it.

## What it found

1. **A summary understated lag.** It was read when the answer ended, so a file committed during the query lowered the lag
   without being in the answer: 1.0 s was reported for a file that had waited 3.7 s. It showed in 5 of 10 local runs of
   90 s or more. It is now read before the snapshot is taken, and the next nine runs (three of 240 s) had no violation.
   The first guess, that a failover resets a pending file's age, was wrong.
2. **Lines of equal time were not in the documented order.** Sources come last added first, where the checker had read "by
   source, descending" as by name. The docs were changed, and the judge now demands that order just as strictly.
3. **Deletion stalled** in the run below: 452 objects in the first 245 s, and 7 in the remaining 16 minutes. A leader's clock
   had been 15 minutes fast for 45 s, and the collector stopped at the first retirement dated in the future. That
   cause is inferred from the code and the timing.
4. **Listing 15,066 alerts took 48 to 50 s**, on eight nodes at once at S3's latency.

The checker's own mistake: its first 40 s run under faults saw one object deleted, because a new leader deletes nothing
for 30 s. Runs now leave the first leader alone for up to 15 s, and rest after each round of faults.

## Ten machines, the first run

Commit 217f08c. Eight nodes of two cores, a store and a client; grace and orphan age 10 s; 8 uploads and about 34 requests
for answers a second. The store had S3's latency and 1% errors, with bursts of 20% errors and 30% lost replies.
The machines' network is tunnelled, and their speeds differ.

Faults: power loss 4 times (once of all nodes), 5 partitions (two of the leader, one one-way, one from the store), the leader
killed 4 times and paused 3 times, 2 other pauses, 4 wrong clocks (±15 minutes on the leader, ±1 hour), a lossy link, 2
replaced machines, and workers killed and paused throughout.

The history was judged twice. The first judgement had 548 more violations, all of them finding 2. Under the documented
order there remain 4, in 3 summaries, which fit finding 1. No line or alert was wrong, missing or doubled.

| Seconds | p50 | p90 | p99 | Most | Of |
|---|---|---|---|---|---|
| Address hunt, if answered | 0.20 | 0.62 | 14.5 | 41.1 | 4,766 |
| Landing to webhook | 0.99 | 17.3 | 37.9 | 48.3 | 5,599 |
| The same, outside the receiver's outages | 0.85 | 2.5 | 12.1 | 30.4 | 4,615 |
| Commits stalled at a change of leader | 3.2 | 3.6 | 4.4 | 4.4 | 11 |

The hunts' p99 misses the 5 s aimed at under faults. These clients choose a node at random, even one that is paused or
cut off, and wait for it; the hunts over 5 s cluster by node and time. The logs are tiny, so none of this measures scale.

## A second pair of eyes

A tester who had written neither the product nor the checker listed the promises afresh and compared.

| Gap | Change |
|---|---|
| Nodes had begun to remember hunts, but repeats came mostly from chases, which end seconds after an upload | Twelve standing hunts, six a second in all, on top of the old load and mostly in the sources whose files change. A run without both new and repeated questions fails |
| "N files could not be indexed" excuses a whole source, and was taken on trust until the faults ended | It is a violation unless a damaged file had been uploaded there |
| One deleted object satisfied the check, which is how finding 3 nearly passed unseen | Deletions are shown by quarter of the run. It is a figure, not a verdict: a new leader rightly deletes nothing for 30 s |
| Finding 4 was believed fixed, and was not: 2,700 to 3,400 alerts took 8 to 9 s | The listing is timed. Steady indexing leaves a few alerts in a section, and 8 were read at a time. Now 64 are if they are small: 759 alerts in 0.5 s instead of 2.5 s |

Two tests had been changed after they failed, and both are at least as strict as before.

- **The order of equal times** is still one total order, demanded of every answer and across pages. No test held the judge to
  it, so one was added, with sources whose names sort both ways.
- **The `many` field of the segment's property test** got more values and ranges, under the same assertions. Of nine
  faults planted in the numeric terms (bounds left out, collapsed or rounded inward, and a cut list), the test catches
  all nine with the new field and four with the old.

A run that had ended with "Address already in use" was no race: the checker binds only port 0, and a load test was using up
the machine's ports at about that time. The SQS test did pick a port before its server bound it, and no longer does.

Five local runs of 240 s (seeds 71 to 73, 75 and 76) had no violation.

## Ten machines, the second run

Commit 8cd7a81, seed 77, with the first run's machines and plan of faults, the standing hunts, and one more spell of a
leader 15 minutes fast. **The check failed, with 25 violations.** No line, alert or report of lag was wrong.

All 25 were cursors refused within their grace, from 566 s to 607 s. The leader's clock was 15 minutes slow from 564 s to
609 s. The collector takes a retirement as ripe if the leader's stamp is old enough, *or* if it saw that commit a grace ago
itself. The second test was added for finding 3 and cures a fast clock; the first still let a slow one cut the grace.
The first run had the same slow clock and missed this, probably because its deletion had stalled by then: one fault hid the other.
We then removed the test on the leader's time, so the grace is only what the collector has itself waited.
The collector's own test fails in the same way when its clock is set a year back, and passes with only the second test.

Deletion kept going: 616, 654, 603 and 669 objects in the four quarters of the run.

| Seconds | p50 | p90 | p99 | Most | Of |
|---|---|---|---|---|---|
| First address hunt on a node, if answered | 0.19 | 0.64 | 12.6 | 40.1 | 4,728 |
| Repeated address hunt, if answered (busier addresses) | 0.30 | 0.94 | 14.3 | 44.0 | 6,979 |
| Landing to webhook | 0.94 | 18.8 | 34.3 | 40.4 | 6,078 |
| The same, outside the receiver's outages | 0.82 | 1.8 | 11.1 | 30.3 | 4,998 |
| Commits stalled at a change of leader | 3.1 | 3.2 | 3.4 | 3.4 | 11 |
| Listing all 16,229 alerts, on eight nodes at once | 9.2 | 9.6 | 9.6 | 9.6 | 8 |

The hunts' p99 again misses the 5 s aimed at. By the tester's mistake the machines were released before the history had been
copied, so only the printed verdict remains, and the run cannot be judged again.

Three local runs of 240 s at fd0d7eb (seeds 81 to 83), after the names of stored objects had changed, had no violation.

## Ten machines, the third run

Version 0.1.0 (aea69c8), with the second run's seed and plan of faults. The time of that run's extra spell of a fast leader had
not been kept, and was set to 900 s. The leader's clock was again 15 minutes slow from 564 s to 609 s. **There was no violation.**
Deletion kept going: 595, 682, 681 and 636 objects by quarter.

Hunts' p99 was again 15 s (first) and 18 s (repeated). This time the history was kept, and each address hunt was set against
the plan of faults.

| The node that was asked | Hunts | Unanswered | p50 s | p99 s | Most s | Over 5 s |
|---|---|---|---|---|---|---|
| Healthy, in all | 11,344 | 0 | 0.26 | 2.9 | 9.2 | 22 |
| - while another node was dead, paused or cut off | 2,140 | 0 | 0.23 | 0.69 | 1.8 | 0 |
| - while the nodes were partitioned | 709 | 0 | 0.27 | 0.78 | 2.9 | 0 |
| - in a burst of 20% errors and 5% stalls in the store | 2,495 | 0 | 0.43 | 4.9 | 9.2 | 22 |
| - otherwise | 6,000 | 0 | 0.24 | 0.74 | 3.5 | 0 |
| Itself paused | 168 | 0 | 16 | 39 | 41 | 150 |
| Itself cut off from the store | 137 | 59 | 13 | 25 | 26 | 72 |
| Itself behind a link that lost 10% | 39 | 0 | 5.4 | 11 | 15 | 24 |
| Itself dead or starting | 212 | 159 | | | 29 | 13 |

So the miss was the clients', who wait on a node that a load balancer would pass over: 259 of the 281 hunts over 5 s. The checker
now probes `/readyz`, and also gives the waits on nodes that said they were ready. Two things were the product's: it sometimes waited out
a whole stall of the store, and a node without the store held each search for 15 to 35 s before refusing it.

## Beside other work

The check had needed an empty cluster. Under `spoor-lab load`, whose hunts name no source, one damaged file of ours would make
every hunt partial.

| Option | Outcome |
|---|---|
| Sources whose names start with `_`, which are searched only when named | The product refuses such names |
| Only files that never change | Loses the cases in which a remembered answer goes stale; not built |
| No damaged files, and `copy: always` where files change or vanish | Chosen. In a rehearsal of 70 s (two store shards, 3,752 rules, a storm of 200,000 alerts, one of four nodes killed for good) none of 510 hunts was partial, and there was no violation |

A history holds only the checker's own sources, under their short names, so the judge is the same. The number of servers that may be
gone is stated beforehand, since ignoring dead ones would hide a crash.

## Promises listed afresh, and what that found

| Gap | Change | Found |
|---|---|---|
| First and last sightings, histograms and context were never judged | They are | Finding 5 |
| Nothing damaged the index | `--damage-index` | Finding 6 |
| No block was of the default size | Large files, and half the nodes at the default | Nothing |
| Nothing caused a 429 | `--stampede`; a refusal must give a reason and no lines | Nothing, in 801 such refusals in two runs |
| No upgrade was tried | `--upgrade-from` | No wrong line or alert from 0.1.0 to format 2. In a rolling upgrade about half the answers were partial while versions were mixed, and said why. With all nodes stopped first, none was |

5. **A first sighting could be months late.** The index counts most lines without their times, and reads only the blocks that may
   hold the first and the last. If one of those was in a deleted file, the counted lines had no time at all: 208 lines were said
   to span 2.5 minutes, outside any named gap. It showed in all four runs that judged it and deleted log files (2, 28, 2 and 6 violations).
   The first repair widened the gap to all sources whose lines were counted. The checker's author had said that this would
   pass, and was wrong: one deleted file then made sound sources partial for good (4 violations). The judge was left as it was. Each source's
   own blocks now vouch for its lines, and the seed that had given 28 violations gives none.
6. **An object that was cut short was never rebuilt.** A read past its end gets status 416, which was taken for an outage and
   retried for ever. Four such segments were still damaged after 90 s of calm, while deleted and corrupted ones had been
   rebuilt. After the repair the same seed caught up in 4 s.

Neither repair changed the judge. After them, runs of 240 s with stampedes (8d3174f), and of 180 s with an upgrade from 0.1.0
(3dc41dd), had no violation. In the second, 699 of 8,531 requests got a 429 with no stampede, mostly during bursts of store errors,
where 0.1.0 had made them wait. The machine was busy with other work. Waits are given for answered hunts only, so read them beside the refusals.

Two faults were planted in the reading of sections, with seed 1 for 90 s. We had guessed that only large files would show them. That
was wrong, because a block of 4 KB has sections too, and the small files' many hunts are the sharper test. So half the nodes keep such blocks.

| Patch | Violations, with large files and mixed blocks | With small files and 4 KB blocks only |
|---|---|---|
| `last-section-lost` | 412 | 743 |
| `sections-not-moved` | 37 | 98 |

## Ten machines, the fourth run

Commit 85c3e25, with the third run's seed and plan of faults, and for the first time with large files, sightings, histograms and
context. It was run once, by a tester who had written neither the product nor the checker. **The check failed, with 4 violations.**
No line, count, alert or report of lag was wrong, in 57,094 answers and 16,943 alerts. Deletion kept going: 634, 679, 683 and 695 objects by quarter.

7. **A count came without its times.** At 68.5 s one sweep, of the source whose files are deleted, gave four addresses a count of 1 or 2 and
   no first or last time. The answer was partial. A copy of the history with those counts set to 0 passes that part of the judge, so each of
   those lines lay in a named gap. The cause, read from the code, is what finding 5 left: the index counts the lines, and their
   times are in blocks that cannot be read. The API's description allows `null` and the docs do not say when, while the judge demands times
   beside any count. The short check in CI has the same workload, and can meet this too.

   We first changed the judge and not the product, on the ground that the times could not be read. **That was wrong.** Only the
   outermost block could not be read. The product then widened its gap over every line that the index had counted, so each of those lines
   "lay in a named gap" by construction, and the judge never asked whether a gap was deserved. With nine files and the first and last
   deleted, a sweep gave a count of 36 and no times, although all 36 lines were in sound files, and two gaps of 9 minutes became 5 h 49 min.

   Now the block that is sure to hold a line beyond all counted ones is a *witness*. If it cannot be read, its gap is its own, and the
   next 1, 4, 16, ... blocks at that end are read for their times alone, so a thousand expired files take six rounds. Only a witness's failure
   goes on, so no two reads start the same search. This replaced finding each source's ends apart, which read two blocks for every source
   of every segment. The judge fails a gap that reaches beyond the lines of the file that it blames: 90 s of the check
   against 0.2.0, with no faults injected, gives 314 such violations.

| Seconds | p50 | p90 | p99 | Most | Of |
|---|---|---|---|---|---|
| Address hunt, if answered | 0.22 | 0.88 | 11.2 | 39.9 | 11,587 |
| - first on its node | 0.20 | 0.75 | 7.5 | 34.2 | 4,682 |
| - repeated | 0.22 | 0.98 | 12.2 | 39.9 | 6,905 |
| - on a node that said it was ready | 0.21 | 0.78 | 3.3 | 8.3 | 11,429 |
| Landing to webhook | 1.1 | 20.8 | 41.2 | 47.9 | 6,325 |
| The same, outside the receiver's outages | 0.92 | 2.7 | 11.5 | 14.5 | 5,177 |
| Commits stalled at a change of leader | 3.1 | 3.5 | 4.5 | 4.5 | 11 |
| Listing all alerts, on eight nodes at once | 9.9 | 13.7 | 13.7 | 13.7 | 8 |

The hunts' p99 misses 5 s overall, and meets it on ready nodes: 147 of the 167 hunts over 5 s were on a node that was not ready. Another 319 hunts
got no answer and are in no row: 66 got 429, 104 got 503, and 149 met an unreachable node or were cut short.

Of all requests 317 got 429, and each can be set against a fault of the node that was asked. For 281 of them it still said that it was ready, so a load
balancer would not have passed it over.

| The node that was asked | 429s |
|---|---|
| Behind the link that lost 10%, or just after | 137 |
| On the muted side of the one-way partition | 76 |
| The leader, paused for 20 s and then woken | 63 |
| The leader, cut off from its peers | 41 |

The promises were listed afresh once more. The page had not said that the check leaves out rotated logs, a lost rule set, most aggregates, most kinds of
counting rule, TLS and the audit log, nor that it accepts any refusal while faults last. It does now.

## Routers, retention, clocks and the upgrade from 0.2.0

The promises were listed afresh once more, by a tester who had written none of the product.

| Gap | Change |
|---|---|
| No run had a router | Sizes are scaled down, and a run fails unless one was built, used, damaged and replaced |
| Nothing compared routed with unrouted answers | Four pairs a second. Each answer is judged against the logs, and against its twin if no file that it asks about was changing |
| Damage to the index excused every gap that blamed the index, so it would have hidden a router's | Routers are damaged in every run, under an event that excuses nothing. Segments are damaged only on request |
| Retention was not checked | A source whose files lie within a minute of where its bound will stand |
| Nodes' clocks were wrong only on separate machines | `--faketime`, up to two days |
| Nodes always came back to the same disk | Empty, same and older disks in turn |

**The bound of retention is inferred, like a file's version.** No call gives it, and it moves when a duty gets round to it. Allowing
anything below the setting would pass a hole. So each returned line is evidence: since the bound never moves back, that answer and
every answer that ended before it began owe all newer lines.

**The upgrade's two releases are told apart by their replies,** which must lack the new fields and have been asked for before the first
new status. A window of time alone would also forgive the new release's first answers. Only two known faults of 0.2.0 are set apart,
too wide a gap and a wrong lag; a line that it lost would still fail the run.

**Why a run could see almost no deletion.** A new leader deletes nothing retired for 30 s, and two faults in three hit the leader.
A short run therefore deleted only in its first 15 s, which had to hold a merge and one or two graces, and on a slow machine did not: by quarter,
one run of 74 s deleted 0, 9, 6 and 73 objects. A longer fixed run would cost CI time and still be a gamble, and counting what is deleted after the
load would prove nothing about deletion under queries. Load and faults now go on until the run has met all that it must.

8. **An untouched gzip file was said to have changed.** A stray time in its first line made the rest of the first block a row of its own,
   and that row kept its sidecar only if its *first* section needed one. A file's first section never does, and the others do. Hunts that read one of those
   lost the line and were partial for good, while scans were right. It was new since 0.2.0, and gave 41 violations in one run. The checker writes such
   files by accident: a late file's first line belongs to the counting rule's current group. After the repair that seed had none.

Three mistakes of our own:

- We first took a router as used if the routed twin's `stats.segments` was lower. That figure includes the segments that a router rules out, so only
  a commit between the two snapshots ever lowered it, and each run "saw" exactly one use: the one that ended it. `explain` gives lookups and segments of one snapshot.
- With wrong clocks drawn at random, a planted fault in retention was missed: no spell of that run was two days fast. Every third now is, on all nodes.
- A router that did not verify its pages was missed too: that run damaged one router. Damage now comes more often, goes by size, and reaches most pages.

The planted faults had been patches, and four of seven no longer applied. They are now short replacements with no context, which CI looks for.
All were run again, with seed 1 for 90 s on a very busy machine. `indexer-believed` is the former `no-ledger-check`.

| Fault | The checker's violations | Others that noticed |
|---|--:|---|
| `router-loses-keys`: a page leaves out one key in fifty | 93 | The simulation, in 21 of 24 seeds; four tests, among them the property tests of the router and of a routed search |
| `router-page-not-verified` | 0, then 37 | The test of damaged routers |
| `retention-by-one-clock` | 0, then 124 | |
| `indexer-believed` | 1,573 | |
| `early-deletion` | 35 | |
| `stale-snapshot` | 5 | |
| `stale-memory` | 39 | |
| `both-attempts-accepted` | 2,871 | |
| `last-section-lost` | 418 | |
| `sections-not-moved` | 7 | |

Two are caught narrowly. `stale-snapshot` had given 29 and 13, and `sections-not-moved` 37. Of the router's 93, only one was a pair of unequal twins:
judging each answer against the logs is by far the sharper test.

On one machine, with the repair of finding 8, these runs had no violation: seed 2 with wrong clocks, seed 5 with those, damaged segments and stampedes, and seed 6
with wrong clocks, stampedes and the upgrade. Before it, so had seed 3 with the upgrade, and seed 4 with every option. They lasted 146 to 198 s.

## Ten machines, the fifth and sixth runs

Damaged segments excuse gaps, and cannot be combined with deleted log files, so each run had two
clusters on the same machines, with seeds 91 and 92. The fifth, of 115e2eb, had no violation. The sixth, of 943016c, was half as long and had another order of faults.
**One of its clusters failed.**

| | Upgraded, 115e2eb | New, 115e2eb | Upgraded, 943016c | New, 943016c |
|---|--:|--:|--:|--:|
| **Violations** | 0 | 0 | 0 | **8,626**, all after that stall |
| Seconds of load | 615 | 613 | 299 | 337 |
| Answers | 28,205 | 34,173 | 13,442 | 18,597 |
| - partial through damaged segments, or a cursor past its grace | 4,716 | 3 | 2,763 | 1 |
| Requests refused or cut short | 3,843 | 9,943 | 1,866 | 3,307 |
| Lines, in millions | 2.1 | 2.3 | 0.9 | 1.1 |
| Alerts delivered | 8,887 | 7,474 | 3,824 | 2,750 |
| Pairs with and without routers that had to be equal | 806 | 657 | 414 | 356 |
| Routers damaged; segment objects damaged | 43; 29 | 65; 0 | 17; 31 | 26; 0 |
| Segment objects deleted | 18,379 | 26,336 | 6,449 | 5,622 |
| Known faults of 0.2.0, before the upgrade | 136 | | 6 | |
| Address hunts on a node that said it was ready, p50 | 1.5 s | 2.3 s | 0.31 s | 0.57 s |
| - p99; the target is 5 s | 26 s | 38 s | 8.2 s | 25 s |

The waits miss their target. They grew with the number of segments, to a median of 10 to 19 s at 250 to 370. The check shrinks segments and caches, asks
without routers and indexes again all the time, and the longer runs drew 290 GB from one store machine over a tunnelled network. That is the likely cause, but it was not shown.

9. **A leader that had given up was never replaced.** It was cut off from the store, but not from its peers, for 15 s. Its log shows that its term ended
   on a failed read of the store, with the head still naming it. From then on every commit failed with "no leader answered", while all eight nodes said
   that they were current. It lasted 350 s, until we killed that process; within 12 s another led and had indexed the backlog. The rest is read from the code:
   - A turn that has only verdicts to give confirms the head, and unlike a write does not report the store's silence. So nobody took over during the cut.
   - The former leader sends its heartbeat to the head's holder, which is itself. It no longer leads, so it answers as a relay, from its own last contact, and
     takes that answer as first-hand. The contact never grows old, and every node that asks is told that the leader is well. The relay's rule is the same in 0.2.0.

   The 8,626 violations are the 285 pending files and their missing alerts, as eight nodes listed them. Eight say that a file is listed twice:
   23 changed files each had a row for the old version and a pending one. No earlier run met this: the cut must find the leader in such a turn, and outlast its read.
   The local faults last 12.5 s at most, and the fifth run cut two other nodes from the store.

   A node that the head names now never answers as a relay (a625ed1). A catalog test on simulated time cuts the leader off while it refuses a command: without
   that rule it fails with the same "no leader answered". The first point stands: such a turn still does not report the silence, so the takeover waits until the read fails.
   The sixth run was then repeated once on that commit, with the same checker, seeds and faults, by the fix's author: [no violation](../docs/internals/promises.md#result).
   The cut met the leader again, and another led within 3 s, so it was probably not in such a turn. The catalog test is the evidence for the fix.

Hunts were far slower than in the fourth run, which had few segments. Medians rose from 0.2 s at under 100 segments to 10 to 19 s at 250 to 370, and the checker's own uploads
from 0.08 to 0.35 s, which points to the store's machine. Lag reached 111 s. With damaged segments, one answer in five or six was partial.

The simulation, with 24 seeds, noticed 13 of its 15 planted faults. It missed `facts-outlive-flush` and `old-leader-sweeps-new-objects`, as [it always has](simulation.md).

## One machine, after the fixes

An [independent checker](../experiments/promise-check/README.md), each time run by a model that had written none of the product. Every node is its own process.

| Commit | First seed | Checks | Violations | What they were |
|---|--:|--:|--:|---|
| 698e884 | 510501 | 1,300,447 | 617 | Known bugs, and 51 slow answers on a busy machine. Seven runs, with the checker unchanged |
| 2c17090 | 620100 | 1,419,210 | 2,277 | 2,165 from two bugs that fixes had made: [doubled corrections](bugs/correction_in_one_instant_doubles_lines.md) and [expired lines that came back](bugs/longer_retention_brings_lines_back.md). 7 from [hung discovery](bugs/hung_discoverer_keeps_its_duty.md) and [a rotation's lag](bugs/rotation_lowers_the_lag.md). 71 slow scans at a load of 125. 34 put down to the judge |
| 11b6574 | 730100 | 1,541,680 | 1,422 | All from the judge, see below |
| 598b0e9 | 840100 | 1,505,445 | 11 | 2 from [half a line under a wrong clock](bugs/wrong_clock_judges_half_a_line.md). 9 lags that were not known on a cut-off node |

The last three are 13 runs each, with seeds counted up from the first: `--faults store` in two parts, `hangs` in two, `peers` in three, `stops` in two, `void`, `refusals`, `kills`, and `cases`.
They last 100 to 220 s. Three have `--directories` besides `kills`, which also has wrong clocks. All 13 at once overloaded 32 cores, so the last two ran seven at a time.

**The judge was changed before the last check.** For a file that grows while a retention is lengthened, it allowed only "all old lines hidden" or "all shown", and so demanded expired lines back.
It now allows a cut at the end of any upload, and none before one that is known to be saved. A second reader found that as strict, and with it the histories of 11b6574 pass. The planted tampers were not run again.

Not run: `storm`, `outage`, `sleep`, `aging`, large merges and 36 nodes. The search that a cut-off leader once held did not recur in the last two checks.
The judge accepts refusals while faults last. Among those, a node whose open connections fell silent refused searches for up to 22 s after the fault, probably until the store client's 30 s ran out.

## The sets that had been left out, at 076700a

The same checker and patch, run by a model that had written none of the product. Four clusters ran at once beside other builds, at a load of 40 to 170 on 32 cores.

| Run | Seed | Checks | Violations | What they were |
|---|--:|--:|--:|---|
| `storm --scale-down 500 --directories` | 910100 | 193,316 | 0 | |
| `outage` | 910101 | 220,691 | 1 | The judge wants half of the requests answered, and the store was out for 530 of 580 s. Its waits showed finding 2 |
| `sleep` | 910102 | 477,592 | 0 | |
| `aging` | 910103 | 7 | 0 | |
| `store --directories --wide 12000` | 910104 | 261,264 | 0 | The judge caught all 43 changes to this history. A first recording was lost to a full disk |
| `--bulk 48` | 910105 | 82,843 | 0 | |
| `stops --directory-index --directories` | 910106 | 175,999 | 1 | An answer took 30 s on a busy machine, see below |
| `--nodes 36` | 910107 | 148,965 | 0 | It had time for four faults |
| The 13 usual runs | 910130 on | 1,396,183 | 10 | 1 from finding 1, 6 from finding 3, and 3 from a denied file, see below |

1. **Indexing again counted a line twice** (P36, P40). A log that ends in half a line for 30 s has it judged and counted. Ending the line does not count it again, but a later
   `source reindex` does, so three lines raised a live alert at a threshold of four. The run met it under a wrong clock. It also happens with right clocks, and after 1800ce1.
2. **A search did not end after 30 s without progress** (P60). With every read of logs hanging, a hunt for one line took 69 s on an idle cluster. Under load 574 answers took 45 to 320 s.
   Each hedge reads the index again, and that counted as its slice's progress. The judge does not time answers while all nodes have a fault.
3. **A node that was cut off gave no lag for a new source** (P51), or one that was 11 s above the source's age. A right number exists: the source was added after the node
   last confirmed a snapshot without it. So the judge was right to refuse `null`. A directed case passes with 0ac773f.
4. **A status that said `current` left out a source** that had been added 9 s before, just after a change of leader (P49). We saw it once, in reading a history; the judge did not object.
5. **A query read past its scan limit** (P88): `ADDRESS | sort f | limit 3` read 29 MB under limits of 1 byte to 10 MB.
6. **Two lapses of the API** (P102). A path with `%FF` was refused in plain text, and `openapi.json` lacked `files_duplicate`.

**The slow answer is put down to the machine.** During that pause of the leader, queries that are mostly scans, which run at niceness 15, took 15 s at the median and used under 2 s of CPU. The 390 others took
at most 3.7 s. Scans were as slow outside the fault, and processes waited for a core 85 to 92% of the time.

**The judge does not know that a file can be lost before it is read.** In `refusals` a new file was denied and then deleted, so it stayed failed, as the manual says. Since 0ac773f that also holds for
a file that is deleted while pending. In one `kills` run of that code, one such file gave 492 violations of "no sound file is blamed" and "/files tells the truth", and there were no others.
These gaps are true. The judge was not changed.

Directed scripts with real processes covered rows that the checker leaves out, in about 15,000 checks. They found 5 and 6, and nothing else.

| Rows | How |
|---|---|
| P7, P14, P80, P82, P84, P92 to P94 | A queue, eight ways to compress, `sort`, encoded text, copies and dismissals, with 3,752 rules and 24 kills or pauses. Landing to webhook took at most 5.1 s |
| P2, P3, P34, P36, P92, P93 | 90 sources with random rotations, deletions, dismissals and orders to index again, held to a model across kills |
| P20, P42, P66 | Segments, rules, windows, alerts and catalog objects flipped, cut, zeroed or deleted |
| P77, P79 | Upgrades from 0.2.0, from 698e884 and through both, with files in flight and kills. Then a changed key, and a lost one |
| P4, P83, P85 | 200 real log files, plain and in zstd, against their record counts. 449 queries against a forced scan |
| P15, P16, P33, P69, P72 to P74, P86 to P91, P95 to P100, P102 | A few cases each, on three nodes. Replies were held to `openapi.json` |

Not checked: P70, P78, a year's logs for P81, a role's renewal in P96, and of P101 all but the page's content policy.

## With files that are deleted unread, at d84b37f

The judge now [allows for such files](second-readings.md#the-independent-judge). It was run by a model that had written none of the product, three or four clusters at once, at a load of 65 to 295 on 32 cores.
It caught all 10 changes of `tamper --losses`, and 42 of the other 43. The last could not be made, since it needed a complete answer about copies. It now takes a partial one, and is caught.

| Runs | First seed | Checks | Violations | What they were |
|---|--:|--:|--:|---|
| The 13 usual | 1310000 | 1,384,025 | 164 | 34 from finding 1, 1 probably from 3, 104 late deliveries and 25 slow scans |
| The 13 usual | 1310100 | 1,357,159 | 618 | 590 from finding 2, and 28 slow scans |
| `store --directories --wide 12000` | 1310020 | 256,159 | 1 | A slow scan |
| `calm`; half of `stops` and of `hangs` at `--rate 4`; `storm --scale-down 500 --rate 6` | 1310200 | 481,368 | 7 | Finding 2, in `storm` |

1. **A log that was rotated during a slow commit was indexed twice** (P2, P34, P36). Counts doubled and lines alerted again. 698e884 does not do so. [The cause and fix](bugs/rotation_overtakes_slow_commit.md).
2. **A file that had been indexed in full was recorded as deleted unread** (P10, P26, P63). A node that was cut off or paused had found an earlier version of it. No line was lost, but the gap stays until it is dismissed.
3. **A slow reply to a listing lowered the lag** (P49): by 7 s for a delay of 8 s. The reply's date was taken for the store's time at its arrival. 87df6e2 changes that, and was not tried here.
4. **A catalog of a newer format was [called damaged](bugs/newer_catalog_called_damaged.md)** (P78). It was refused, and left as it was.

**Late deliveries.** The judge allows 25 s. In 69 cases the delivering node's reads hung for 35 s, and the manual moves that duty after 40 s. With a longer hang, no alert waited over 42 s.
In 35 the receiver had an outage and then refused one retry, and retries were 15 s apart. The judge's limit was not changed.

**Slow scans are put down to the machine.** All 54 were scans or sweeps that took over 25 s. A probe at their niceness ran 8 to 31 times slower than alone at such times. With no fault at all
scans took up to 37 s, and with the faults and under a third of the questions at most 11 s. No run had a quiet machine.

Directed scripts with real processes covered the rows that were left.

| Row | How | Result |
|---|---|---|
| P70 | One principal floods a node of two cores with unread answers, aggregates, sorts, sweeps, bodies and regular expressions | At most 1,043 MB in the node, and 1,458 MB with its workers. Another principal's queries were all right, within 0.4 s |
| P78 | The head, a segment and the rules are given the next format number | Finding 4. The segment is a named gap, and merges that include it fail, as the manual says. Files wait for the rules |
| P81 | 120 hunts over a year in 4,380 small segments, at S3's latency, also with a node paused or dead | Exact, within 1 s, and no block was read in vain. This does not measure scale |
| P96 | Five kinds of credentials on three nodes, with sessions of 40 s. STS fails, hangs or denies, sessions end early, and keys change | None of 2,427 answers was wrong, and each of 2,070 files alerted once. Two requests used an ended session after STS hung, and cost no answer |
| P101 | Chromium: exports, also of over a million rows or broken off; a paused or killed node; no store | All 40 checks held |

## After the testers' finds, at d022c6e

The 13 usual runs from seed 1320000, seven at a time at a load of about 30, by a model that had written none of the product. Seven passed. There were 34 violations in 1,359,600 checks.
The causes come from the histories and the code, with no separate reproduction.

| Violations | Rows | What |
|--:|---|---|
| 31 | P5, P27 | [A rewrite was taken for another file](bugs/uneven_rewrite_is_another_file.md), in seeds 1320000, 01, 02, 04 and 08 |
| 1 | P51 | [A lag that was not known](bugs/lag_unknown_after_new_leader.md), in 1320005 |
| 2 | P60 | Two right scans took 29 and 33 s, where 25 are allowed, while a follower's reads of the logs hung, in 1320005. Each used under 2 s of CPU. Not traced |

## Around the redesign of overwrites

The same 13 runs, four times, on a machine of 32 cores that others loaded. The first and last were run and read by models that had written none of the product. None found a lost line or alert.

| Commit | First seed | Load | Violations | What |
|---|--:|--:|--:|---|
| 1f39d0f | 1330000 | 50 to 78 | 65 in 1,299,387 | 31 from rewrites that were taken for other files, and 34 answers of 27 to 61 s. Three further runs had 30 more: 16 from rewrites, 8 late deliveries around a receiver's outage, 3 gaps that were 8 s too wide (not traced), and 3 lags that were too low or not known |
| 1ebebc8 | 1340000 | 51 to 60 | 92 | Rewrites and slow answers again. In 58, delivery waited 26 s for a node whose reads hung. The checker allows 25 s and the manual 40 s, and neither was changed |
| a1e95fa | 1350000 | 47 to 80 | 26 | One slow answer, and the rest probably from [rewrites with scattered times](overwrites.md). Among those is one count that seemed to mix two commits, which a doubled file would explain |
| 61534c7 | 1360000 | 20 to 103 | 38 in 1,311,619 | 13 traced to three such rewrites of 7 or 8 lines, and one probably alike. 24 answers of 25 to 63 s, all while the load rose to its peak, and not traced |

The scans of 29 and 33 s at d022c6e are partly explained: they were queueing before the fault, and the hung node went on getting its share, which is mended.

## For 0.3.0

The same 13 runs, by models that had written none of the product. None found a lost line or alert.

| Commit | First seed | Load | Violations | What |
|---|--:|--:|--:|---|
| b54f81d | 1370000 | 70 to 178 | 476 in 1.02 million | 3 from a truncation during a slow batch and 4 from [a lag that was too low](bugs/lag_forgets_a_line_when_discovery_moves.md), both mended since. 5 from rewrites with scattered times. The rest were time limits, with the checker's own proxies starved |
| b54f81d | 1372000 | 170 to 620 | 173 in 1.21 million | A copy of the checker whose proxies had their own share of the processor. 12 from such rewrites, 91 slow answers, and 70 waits for indexing in one run |
| 103e5c7 | 1380000 | 37 to 53, all its own | 55 in 1,282,415 | 4 runs passed. 19 from five such rewrites, 35 answers of 25 to 96 s, and one file that took just over 25 s |

Slow answers need no failing node: [scans fall to one slice](bugs/scans_fall_to_one_slice.md) when the store or the processor is slow. For the last run that cause is inferred.
Rows P80 to P102 got about 790 scripted checks at b54f81d, which held. P96's renewal of roles and P98's overflow were not among them.

## With lines that stay, at c5106c4

Run by a model that had written none of the product, three at once on an otherwise idle machine, in 12 minutes. None found a lost, doubled or wrong line or alert.

| Run | Seed | Checks | Violations |
|---|--:|--:|--:|
| `storm --scale-down 500`, 300 s of its 1,340 | 1500000 | 226,548 | 0 |
| `kills` | 1500001 | 118,924 | 0 |
| `stops` | 1500002 | 259,486 | 0 |
| `void` | 1500003 | 134,750 | 1,127 |
| `store`, 2 of its 7 faults | 1500004 | 74,469 | 0 |
| `kills --directories`, 46 s | 1500005 | 62,952 | 0 |

All the violations follow from one answer. A limit had cut it just after a retention was made longer, and the range that it named as left out began at the old
bound. Gaps older than the last line shown were dropped, while that range came from the segments alone. It now includes them
(`the_range_that_a_limit_leaves_out_includes_the_gaps_in_it`). Its other plans were not run.

## With the strict judge, for 0.4.0

Run once each, three at a time, by a model that had written none of the product, with [the strict judge](strict-promise-check.md). Others loaded the 32 cores to between 40 and 290, and no limit was changed for that.
The programs were replaced during `storm` and `stops`, so nodes that restarted after that ran 4c200db0. `peers` and the second `store` had `--replacing` for five sources.

| Commit | Run | Seed | Checks | Violations |
|---|---|--:|--:|---|
| 51c1bb43 | `kills` | 9301 | 94,332 | 0 |
| 51c1bb43 | `store` | 9302 | 331,448 | 1 line doubled by an export's skipped version, 1 T |
| 51c1bb43 | extension, `kills` | 9303 | 228,457 | 468 IDs changed by the restore |
| 5c432d3e | `storm` | 9401 | 280,306 | 27 H |
| 4c200db0 | `peers` | 9402 | 269,539 | 12 H, 5 P, 51 J, 154 T |
| 5c432d3e | `void` | 9403 | 120,663 | 9 H |
| 5c432d3e | extension, `kills` | 9404 | 418,246 | 64 R |
| 5c432d3e | `hangs` | 9405 | 294,842 | 26 H, 54 T |
| 5c432d3e | `store` | 9406 | 208,258 | 13 H, 14 T |
| 5c432d3e | `refusals` | 9407 | 150,576 | 14 H |
| 5c432d3e | `stops` | 9408 | 358,045 | 43 H |
| 5c432d3e | extension, `rolling` | 9409 | 406,203 | 46 R |

| | Whose | Cause |
|---|---|---|
| H | System, since 422dbaf7 | A new line of a rewritten file is historical, and does not page, if it is dated before any bound that its source's retention has had. A script repeats it, and passes on 51c1bb43 |
| R | System, known | After a restore an alert has another ID if, since the backup, its file was begun and renamed, or its key was written more than once |
| P | System | A file that had failed, having been deleted unread, was listed as pending again for up to 40 s. Seen once, and not traced |
| J | Judge | The true gap of a file that was overwritten just after its retention was made longer |
| T | Not settled | Time limits: slow answers, indexing and commits. In `peers`, 27 are from a leader that changed while a follower could not be called, and one from a retention that was not seen in force within 120 s. In `hangs` the lag also grew between faults, and the slow answers that were looked at used under 3 s of CPU. That points to the load, but only a quiet machine can tell |

## At a7f48b47

Run once each by a model that had written none of the product, on 32 shared cores. Verdicts are those of the judge before its mends, which `generations.patch` now has.

| Plan | Seed | Load, mean / top | Checks | Violations and causes |
|---|--:|--:|--:|---|
| peers | 31101 | 60 / 100 | 438,742 | None |
| hangs | 31102 | 99 / 152 | 380,569 | 36 J1, 8 L1, 2 L2, 1 S1 |
| store | 31103 | 62 / 129 | 347,773 | None |
| storm | 31104 | 94 / 152 | 287,173 | None |
| refusals | 31105 | 103 / 145 | 155,440 | 1 S2 |
| stops | 31106 | 128 / 213 | 344,256 | 1 L1 |
| outage (J1 mended) | 31107 | 87 / 203 | 263,625 | 1 J3, 1 J4 |
| storm with wrong clocks (J1 mended) | 31108 | 93 / 213 | 197,866 | 3 S3, 3 S1, 1 J2 |
| void (J1 mended) | 31109 | 91 / 126 | 154,138 | None |
| newer: kills | 31201 | 69 / 100 | 516,028 | 53 K |
| newer: damage | 31202 | 50 / 91 | 525,087 | 81 K |
| newer: refusals | 31203 | 148 / 213 | 322,885 | 58 K, 3 S2 |
| newer: rolling | 31204 | 79 / 140 | 325,967 | 103 K, 1 S4 |

| | Whose | Cause and evidence |
|---|---|---|
| S1 | System | `unread_version_doubles_sliding_line`. Traced upload by upload in `hangs`; the three of 31108 are classed by their check alone |
| S2 | System | `denied_growth_marks_present_lines_gone`. All lie in, or 2 s after, a denial of logs on every node |
| S3 | System | `unrelated_rule_silences_late_line`, a regression. One overwritten file of `aged` |
| S4 | System | `node_checked_once_stops_at_once` |
| K | System, known | Alert IDs differ after a restore. In `kills` and `damage`, every such file of the rule `hit` was overwritten after, or a local log rotated since, the last backup. The other two runs, and the counting alerts, are classed by their samples |
| L1 | Load, most likely | Scans and backtests took 27 to 90 s, on under 3 s of worker CPU, with no gap. In `stops` (load 150 to 180) they were as slow before the fault began. With 2,000 files and only 1.4 scans a second (load 90) the longest on a sound node took 2.9 s with no fault, 3.0 s while the leader's reads hung, 4.8 s for its reads of logs, and 2.9 s while it was paused. So hanging reads of logs do cost about half as much again, which a full scan lane magnifies. Not shown on a quiet machine |
| L2 | Load and system | Two files waited 27 and 28 s. A leader that can read but not write is replaced only after 14 s, also when idle (`STALLED_REQUEST_LIMIT`; no time is promised). The lag was 15 s already, from load |
| J1 | Judge, mended | A file that is overwritten before a longer retention reads it again now counts as cut ("and the end of 2 more"), which is a true gap. Allowed only for such files, by count and width. Judged again, just those 36 go. `tamper --expired`: 5 of 5 caught |
| J2 | Recorder, mended | After all nodes were down, the bound lay 27 s before the recorder's, so lost files' gaps reached into its probe. No older line was shown. It now lets such a gap begin within the manual's step of an hour. `tamper` cannot reach the recorder: tried on four made-up replies, and not in a run |
| J3 | Judge, mended | Context was asked as every node lost the store, and rightly named the stall. An unrelated gap in the same answer made the judge demand the line. Judged again, it goes. `tamper --stalled`: 3 of 3 caught |
| J4 | Plan, left as it is | "The run tested something" wants half of all requests answered, but all nodes lack the logs or the store for over 500 of 580 s |

## Runs of the promise check at b146223f

Run by a model that had written none of the product, on 8 cores of its own, two to four runs at a time. No limit, timing or workload was changed.
**That was too many: the cores were nearly full for most of the hour, so the time limits are not settled.** One run of `check.py` takes four cores or more.
Only `hangs` was run twice, to look for the cause of its misses. Verdicts are as first given. J5 and J6 were mended before `storm`, `outage`, `kills` and `void` ran.

| Plan | Seed | Checks | Violations and causes |
|---|--:|--:|---|
| store | 42101 | 352,070 | 2 K, 34 J5 |
| storm, with wrong clocks | 42102 | 222,425 | None |
| refusals | 42103 | 115,914 | 3 J6 |
| hangs | 42104 | 291,301 | 79 T, 1 J5 |
| hangs, with less beside it | 42104 | 357,045 | 60 T, 1,071 W and J6 (classed by samples) |
| stops | 42105 | 329,783 | 32 T, 3 J6 |
| peers | 42106 | 368,856 | 5 S5, 3 K, 35 T |
| outage | 42108 | 195,619 | 573 D, 3 U, 1 J4 |
| void | 42109 | 150,589 | None |
| kills | 42110 | 118,902 | None |
| cases, with wrong clocks | | 10 | None |
| aging | 42112 | 7 | 3 J7 |
| newer: kills | 42201 | 550,326 | None |
| newer: damage | 42202 | 460,682 | None |
| newer: rolling | 42203 | 343,330 | None |
| newer: peers, with wrong clocks | 42204 | 548,299 | None |
| newer: refusals | 42205 | 251,510 | None |
| newer: a gateway answers 404 for stored alerts | 42206 | 346,083 | None. It sent no stand-in |
| newer: evidence (the store says that stored alerts are missing) | 42206 | 170,226 | 5 J8. Its restore was not judged |
| extra: storm, with wrong clocks | 42301 | 122,523 | None |
| extra: rolling upgrade from 51c1bb43, one node going back | 42302 | 55,292 | None |
| extra: peers, with wrong clocks | 42303 | 256,554 | None |
| extra: sleep | 42304 | 792,967 | None |

Not run: `check.py` with `all` (its four parts were) or `sleep`, and large merges. No alert changed its ID in the six restores that were judged.
`extra.py` is new. Under a light load it checks digests, changed secrets, late destinations, followers, `count < 3`, new sources and rules, and 3,000 rules. It has no tamper check.

| | Whose | Cause and evidence |
|---|---|---|
| S5 | System, old | `wait_misses_deletion_of_file_in_flight`. An object that is deleted between its read and its commit is unmarked after `status --wait`. A script repeats it |
| K | System, known | A sliding export's unread version doubles a line. The uploads of the two in `store` fit that; those of `peers` are classed by their check |
| W | Probably the system; not repeated | A file whose lines were all past the retention was overwritten 3 s after it landed. It became a lasting gap over all time up to 26 hours after that, against P10. A guess: it expired just before the commit, and `gap_of` in the catalog's `succession.rs` took the times of an expired entry. A dozen directed tries did not show it |
| T | Not settled | Answers and indexing took over 25 s, and one failover 8.5 s against 8. With less beside it, `hangs` had 5 slow answers in place of 25, and its lag no longer grew for minutes. But as many files were late: 37 s while a follower's reads of logs hung, from a lag of 21 s before, with 7 of 8 cores busy. It needs a run that is wholly alone |
| D | System and recorder | As the outage ended, the recorder's `DELETE` of the source `again` got 400, not 404, with "there is no source named", though the source was removed. The recorder stopped that work, and the judge took the source for present. The 422 missing alerts and 150 refusals are classed by samples, all of that source. Why it was 400 is not traced |
| U | Not traced | Three final answers of `bad` name "the end of 1 more" file, though the last upload of each was whole. It may be a kind of J6 |
| J4 | Plan, as before | It wants half of all requests answered during an outage |
| J5 | Judge, mended | A file with no copy that is overwritten while a longer retention reads it again is a true gap, but `/files` shows only its pending successor. Judged again, `store` loses just those 34, and `hangs` its one. Two of the four changes of `tamper --unlisted` were tried on the final mend, and caught; all four were on its first form |
| J6 | Judge, mended | A cut file that is overwritten with no copy keeps a cut file's gap, as P10 allows. Judged again, `refusals` passes. `tamper --cut`: 2 of 2 caught |
| J7 | Plan, not mended | It moves all clocks by three days and expects alerts to expire in ten minutes. The manual now believes such a step after three hours. So nothing here shows that alerts expire (P48) |
| J8 | New plan | Backups rightly ended with 3 while alerts were hidden. The restore of one had stand-ins, on which the judge stopped. Before it, a stand-in was sent and every real alert followed. The judge now allows that exit code then, and the plan needs `--restore 0`; not run since |

### Stand-ins and tampering

All three receivers now tell a stand-in from its alert, and count it as no delivery. None may be sent or listed without cause. Someone else must check these mends.

`newer_tamper.py` caught 50 of 50. The general `tamper` did not finish in the time: it caught all 21 changes that were tried: the first 16, two about stand-ins, and three about the store and the lag. `--losses`, `--expired` and `--stalled` were not run.

### Rows that no run exercised

By reading the plans: P15, P16, P33, P62, P66, P69 to P71, P74, P75, P78, P79, P81 to P90, P93 to P97, P100 to P102, P105, P110, P112, P113, P116, P117, P119 to P121, P124, P127 to P130, P139 and P144.
Only in part: P14, P41, P42 (not lost rules), P48 (not expiry), P80 (timed only), P98, P115 and P118.

## With files that are replaced unread

Run once each by a model that had written none of the product, three at a time on 32 shared cores, at a load of about 25 to 70. No limit, timing or workload was changed.
Verdicts are as first given, by a judge that lacked the mends below. The mends J5 and J6, those for stand-ins, and `extra.py` had been lost.

| Plan | Seed | Checks | Violations and causes |
|---|--:|--:|---|
| store, `--directories --wide 12000` | 53101 | 351,354 | 3 K, 2,675 J9 |
| refusals | 53103 | 114,989 | 40 J9 |
| storm, with routers, directories and wrong clocks | 53305 | 276,054 | 1 K, 3,662 J9 |
| void | 53312 | 140,295 | 407 J9 |
| kills, with directories and wrong clocks | 53314 | 119,300 | 921 J9 |
| newer: kills | 53201 | 516,262 | None |
| newer: damage | 53307 | 522,845 | None |

| | Whose | Cause and evidence |
|---|---|---|
| K | System, known | A sliding export's unread version doubles a line. In `store` that version lasted 0.2 s, and its neighbours share only one instant. The one in `storm` is classed by its check |
| J9 | Judge, classed by samples | A file that is replaced before it is read is now a failed file and a gap. Five files were traced upload by upload. **The rest are classed by their checks and samples alone, so a false gap may hide among them** |

The judge is mended for J9, and again tells a stand-in from its alert. Someone else must check both mends.
Only `refusals` was judged again to its end: `PASS: 113703 checks`.

Tampering was caught in all 9 changes that finished: six for J9, one for stand-ins, and two for stand-ins in the extension. Two more for stand-ins were cut off, and the older changes were not run again.

Not traced: in `refusals`, one listing of a key of `aged` had its old version as both pending and indexed, and no row for its present one. The next, 0.4 s later, was right. The judge does not object to that.

Not mended: J5, J6 and J7. The last needs other timing, since a step of three days counts only after three hours.
Not run: `hangs`, `peers`, `stops`, `outage`, `sleep`, large merges, `cases`, `aging`, and the extension's other plans.

## Runs at a0c19e11, the programs of 0.4.0

Five ran side by side, beside other tests. The other ten plans were not run. Nobody but its author has checked the judge's latest mends.

| Plan | Seed | Checks | Violations |
|---|--:|--:|---|
| newer: rolling | 77109 | 431,901 | None |
| newer: refusals | 77110 | 438,145 | None |
| void | 77112 | 138,303 | 1: a version that was not read doubles a line. Known; classed by its check |
| refusals | 77113 | 111,597 | None |
| kills | 77114 | 104,347 | 1, likewise |

## With proof for unread versions, at 2699f816

The last four plans before this had all failed, mostly by the judge's own mistakes. A model that had written none of the product mended the judge and ran it.
[Another has since read these changes](#the-leads-traced-and-the-judge-read-again-at-35ee8df3). Every label below is that model's.

### What changed in the judge

| Change | Effect | Why |
|---|---|---|
| A failed row may stand for any text of its name and size, and a saved one is preferred | Mend | The judge took the first, which might never have been read. With such a twin planted before 12 keys of a passing history, the old judge gave 169 violations and the new one none. Merely making sizes equal showed nothing |
| Sources with copies and exports are listed every 4 s, and any source when its count of failures changes | Mend | A row could end before the only listing. This adds requests to the load |
| An export's unread gap needs failed rows with the keys and sizes of versions that are not known to have been read. A local one needs a line that a later version dropped unsaved | Stricter | 632e5fd0 accepted a false gap for a version that only grew |
| Such a gap covers a saved line only if that line's own version is listed as failed | Stricter | It has no start, so it covered every line that might lack a copy |
| An object that was outgrown, and is not known to have been read, may be a failed row and a gap | **Looser** | P130. "A line that no later version has" cannot be asked of objects, as the stand-in's ETags are no MD5s. Each run had 18 to 50 such uploads. The record does not show fetches, so a false gap for a fetched one would pass |
| A cut upload with no lines that is listed as failed after its overwrite is not taken for read | **Looser** | The row is the same either way |
| A cut upload stays a gap if its mended version was replaced unread | **Looser** | It is the last that was saved of its text |
| A backfill is a gap on the terms of P131, and without it old files are owed | Both | It excuses no line. A build from before the fix fails this check |
| Each gap's code and file; a replay to a later destination; erased alerts | Stricter | P132, P45, P129. An erased alert is known by its file and time |

Tampering was caught in all 85 changes, 13 of them new, and in all 55 of the extension. 77 were caught in a short history of `stops` with five in six answers left out.
Seven others needed the history of `store`, and one all its answers. One of the seven may now be caught by either of two checks. `--losses`, `--expired` and `--stalled` were not run.

### The runs

Each ran once. **The first three met a load of up to 310 on 32 cores, and the others one of 50 to 140, so they say little about waits.** Verdicts are as first given.

| Plan | Seed | Checks | Violations |
|---|--:|--:|---|
| store, with directories | 91101 | 294,875 | 33 T, 2 F, 1 K, 1 W, 3 J |
| peers, with routers | 91102 | 355,713 | 201 T, 13 L, 3 K, 1 O, 355 U |
| stops, with directories | 91103 | 303,757 | 69 T, 4 F, 1 K, 3 X |
| kills, with directories and routers | 91105 | 234,944 | 2 F, 1 K, 2 X |
| hangs | 91104 | 442,961 | 84 T, 124 D |
| newer: kills | 91106 | 428,888 | None |

No saved line or alert was lost.

| | Whose | Cause and evidence |
|---|---|---|
| F | System | Logs that are rotated by `copytruncate` or by compression keep failed files for good, 12 in three runs, although every copy is kept and, in the two runs that were traced, every line is shown. A guess: the file changes between the listing and the first look, so no lines are noted. Two small scripts without faults did not show it |
| K | System, known | A sliding export's unread version doubles a line. Classed by its check |
| O | System | Two versions of one second came oldest first. They are ordered by their dates and then by their IDs |
| W | Probably the system | One answer's gap ended 29 s too late, as if for a failure that had just ended. It was right 3 s later |
| J | Judge | The cut upload above. They go when the history is judged again |
| T | Not judged | Time limits |
| D | Not traced | Alerts were delivered late. In the samples the leader's reads of the index hung, and they waited the whole 30 s of that fault, which load alone may not explain |
| L | Not traced | No leader was named while a follower could not be called, and commits stalled under that load |
| U | Not traced | In the samples, a gap of `aged` counted the end of one file. No listing that was sent from 261 to 385 s was answered, so the judge never saw a row for it |
| X | Not traced | An export's gap had a count or an end that no listing explained, in five answers under load and in no final one |

### Commits refused with "segment is not live"

Long bursts of them fell within a `status --wait` and ended as one returned, after up to 109 s. That wait searches for moved lines afresh, on a snapshot that it did not pin, and opens a segment once for each text.
After the short grace the merged segments were deleted. Each miss was taken for damage, and its report was refused. f24abcd3 pins the snapshot, and came after these runs.

## The leads traced, and the judge read again, at 35ee8df3

By a model that had written neither the product nor the judge. Each plan ran once, on 32 cores that others loaded.

| Plan | Seed | Load, mean / top | Checks | Violations |
|---|--:|--:|--:|---|
| hangs, with sign-on | 120101 | 89 / 131 | 422,625 | 68 D, 196 A, 1 G, 12 T |
| peers, with routers and directories | 120102 | 89 / 131 | 560,053 | 2 F, 1 S, 24 T |
| store, with directories and sign-on | 120103 | 126 / 207 | 406,370 | 132 A, 66 O, 2 F, 1 T |

No saved line or alert was lost. F and O are as in the last section, and classed by their samples. In the first two runs the proxies shared their
part of the processor with the others' builds, so T says little. They now have sessions of their own, as the nodes do.

| | Whose | Cause and evidence |
|---|---|---|
| D | System | All 68 lay in the one fault in which a follower's reads of the index hung. A step of delivery counted as failed after 20 s, and the duty was declined after 20 s of failures. The manual said 40 s, but discovery already declined after 20 |
| L | System | A leader that finds no way to a member for 30 s left the member list and went on leading, so every status named no leader. It did so in 20 statuses of `peers`, under a fault for which the judge does not ask. The earlier 13, under a follower's fault, fit that path but were not repeated |
| U | System and recorder | `/files` for one source was refused if the discoverer of any source with a waiting file could not be called: 218 of 1,853 listings in `peers`. The judge allows a gap only with its row. No such violation came again in these runs. The next section has a second cause |
| X | System | It came again later: see the next section |
| W | System, by reading | When a failure ends, its gap keeps its old end until a later commit narrows it, about a second later. It did not come again, and the judge still objects to it |
| A | System, new | A search that was refused for its sources got its 404 before its audit record was stored. Every other answer came after its own |
| G | System, new | An object that was fetched whole and then grew, before the fetch was committed, stayed a failed file. P130 allows that only if it was never fetched |
| S | System, new | `status --wait` took 110 to 143 s on an idle cluster with 235 to 386 failed files, at each call. It compared each with its namesakes afresh, one request at a time. That used up the 120 s that the recorder allows for indexing and a replay together |

S made `peers` unable to end, so its store's latency was taken away during the last wait. The lag's jump in a rotated source came four times in `peers`,
each while indexing was over 20 s behind. It errs on the high side, and was not traced.

### The three looser changes

None was the least that the promises allow. In each case the recorder had left out something that tells the two cases apart.

| It allowed | The record now has | So the judge |
|---|---|---|
| A failed row for any outgrown object that is not known to have been read | Every whole read of a log file, from the proxies | Refuses a lasting one if a node with no fault fetched that upload, and the key's last upload grew from it. That found G |
| Any cut upload with no lines to be unread, once it was overwritten | The cause of each row | Takes it for read unless the cause says otherwise, and refuses that cause for a file that is still there |
| A cut upload to stay a gap whenever its mended version was not seen | The same rows | Wants `/files` to list it as cut after its overwrite. No change of `tamper` tries this |

### Other changes

| Change | Effect | Why |
|---|---|---|
| A sliding export's line may show twice if two versions share only the older one's last instant, both were fetched, and none between them is known to have been read | **Looser** for skipped versions, stricter for neighbours | The known issues state that as a look-alike, so K was no violation. Two neighbours no longer excuse a line if either was never fetched |
| The recorder lists `state=failed` and `state=cut` when a count of failures changes, or a listing is refused | Mend | Those need no other node, and no waiting version hides a row. That was U and J5 |
| Answers are held to the times of their audit records; sign-on | Stricter | P76, and P135 to P138 |

Tampering was caught in all 38 changes that were tried: the 20 new ones, and the older ones about unread, cut and overwritten files. One new one was
missed at first, because it changed a request that was sent while its source was being added again. The other changes were not run again.

05c9497b, in the lab's check, its drills and the simulation, only makes them stricter. It had no test, and the check still let a backfill's gap last
in a source with a deleted or damaged file. It now has one, which failed on that.

## With the fast hunt, routing and triage

By the same model. Each plan ran once, with routers, two or three at a time on 32 cores that others loaded. Verdicts are as first given.

| Commit | Plan | Seed | Load, mean / top | Checks | Violations |
|---|---|--:|--:|--:|---|
| 35941e3a | kills, with directories and sign-on | 120201 | 167 / 286 | 154,973 | 3 X |
| 35941e3a | stops, with directories | 120202 | 128 / 286 | 306,072 | 84 T |
| 35941e3a | hangs, with sign-on | 120203 | 139 / 286 | 310,775 | 67 T |
| 26ef5409 | kills, with directories, sign-on and triage | 120301 | 220 / 303 | 160,282 | None |
| 26ef5409 | peers, with directories and triage | 120302 | 213 / 303 | 541,500 | 11 U, 2 T |
| 26ef5409 | `scripts/check-upgrade` from the real 0.4.0, calm and under faults | 120303 | about 200 | | None |
| f30b38ba with wide routers | kills, with directories, sign-on and triage | 120401 | 58 / 115 | 151,936 | None |
| f30b38ba with wide routers | store, for 130 s, with triage | 120402 | 57 / 115 | 147,655 | 1 J |

No saved line or alert was lost or doubled, and no answer came before its audit record. A, F and O did not come again. The wide routers were those of 806308c7, taken before it was on main.
No run had stripes, zones, Azure or Google Cloud. The record does not show whether a keeper's filter was used.

| | Whose | Cause and evidence |
|---|---|---|
| X | System | A version of a local export was indexed just after the leader's pause, and a second later became a failed file too. That had ended by itself 70 s on. The code was not traced |
| U | Judge, mended | A file of `aged` grew while a longer retention was about to read it again. For 2 s it was cut, rightly, since its expired lines were not back yet. The judge allowed that only for an overwrite. It now allows it with its row, until a later version is saved |
| J | Judge, mended | A new check wanted some alert to be muted, but all nine messages had shown only new groups. It now refuses a group that is paged twice with no fault, and that history passes |
| T | Not judged | In `stops` and `hangs` the machine ran out of memory twice, and the recorder's own uploads took 5 to 12 s. In `peers` two answers took 47 and 72 s |

D is not fixed: a test of the product wants a hang of 23 s to move no duty. So `hangs` fails whenever the delivering node's reads of the index hang, and its limit of 25 s was left as it is.
S is mended in part: the last wait took 7 to 56 s.

G was answered by narrowing the manual, from "before any of its bytes were fetched" to "before it is indexed or its lines are noted". The judge follows that, which is **looser**: it only counts such gaps,
unless the upload had overwritten another and was fetched 2 s before it grew. Those were not seen again.

Tampering was caught in all 12 new changes about routing and triage, and in the five of `--expired` after the mend of U. The one that mutes groups needs a history with muted alerts, and was missed in 120402. Nobody else has read the changes of these two sections.

## For 0.5.0

Each run had a new seed and was made once, on 32 cores at a load of 80 to 300. The judge is that of `generations.patch`, unchanged.

| Commit | Run | Seed | Checks | Violations |
|---|---|--:|--:|---|
| 70ee6e29 | kills, with directories, routers, sign-on and triage | 140100 | 178,834 | None |
| 70ee6e29 | stops, with directories, sign-on and triage | 140101 | 179,123 | None |
| 70ee6e29 | store, with routers | 140102 | 156,610 | None |
| 70ee6e29 | peers, with routers | 140103 | 190,634 | None |
| 70ee6e29 | hangs, with directories | 140104 | 168,100 | None |
| 70ee6e29 | `scripts/check-upgrade` from the real 0.4.0, calm and under faults | 140150 | | None |
| 70ee6e29 | `schedules.py`, before it had first sightings | 140160 to 140162 | | None |
| f42f4b2b | `schedules.py` | 140163, 140164 | | None |

A load of 150 s reaches only three to five faults of each plan but `kills`. So `hangs` never had a follower's reads of the index hang, which is where D appeared.
In the upgrade, the slowest 1% of alerts took over a minute outside the webhook's outages. No limit applies to that, and it was not traced.

`schedules.py` is new, since scheduled rules had been in no fault check with real processes. A period that finds nothing leaves no trace, so one of its rules counts lines, and has a row in every period.
In the first run 63% of the periods had just one right answer, and the others two to four, because of late files.

## On the last code of 0.5.0

At 05008b50, `stops`, `store` and `hangs` passed on seeds 140201, 140202 and 140204, as did the upgrade from 0.4.0 (140250) and `schedules.py` (140265).
`peers` (140203) gave no verdict: one of the checker's proxies was killed, and we do not know by what.

**`kills` failed on seed 140200**, with `--directories --scale-down 500 --sign-on --triage`: 3 of 161,517 checks, all "complete again after the faults". An object of 14 bytes was read three times, and failed as cut short.
It was replaced by the whole 978 bytes while leaders were killed, and those were indexed. Yet it stayed a failed file, as "replaced before it was read". So answers were partial in vain, and no check found a line missing.

We suspect that `fate_of`, in `discovery/reconcile/losses.rs`, took a stale offer of the short version for one that was never read. That is not confirmed, nor whether 05008b50 has a part in it, and it is not mended.
