# A second reading of the upgrade's tests, and of the judges that changed with it

A model that wrote none of them read the changes to judges, and the deleted lines of tests, from ce2e73fa to fd5b0d3a. It also read three earlier changes that had had no reader.

## Weaker than before

| Change | Why |
|---|---|
| [Surveys](surveys.md) narrow P127 | `format_5.rs` demanded that an upgrade correct a line whose first date is part of an ID. That line was given a guest's address, which has a trace, and the test passes only for that reason. After an upgrade from the real 0.4.0, a hunt in that line's hour finds nothing, and says `complete` with no warning. So do hunts for a word after `\t` in a path, a spaced hash and a host in `tcpdump -q`. All four find their lines after `source reindex`. The manual lists these forms, but no answer does |
| `releases.rs` counts only live alerts after a first overwrite | It allows any number of historical ones for distinct lines, where it allowed none. The manual no longer says that a file which keeps its index is not shown to newer rules, and does not say that an overwrite shows it |
| Summaries answered the count in the test of giant records | It read no block, so it could not fail. It now scans, and demands four blocks. That mend has had no second reader. The other tests that count with no filter were not tried in this way |
| The simulation takes a router's damaged object for a missing one | Corruption always failed a run. Such an object is now excused while the store lies or a pin may have lapsed |
| 02b0d839: a group may be paged again after any fault | It replaced the demand that some alert be muted. It is stricter in calm stretches, and asks little under `kills`, which has few |
| cb89c38d: a sliding export's line may show twice across a skipped version | [Its journal](promise-checks.md) says so. It is stricter for neighbours |

## What was done about them

Nobody but their author has read these mends.

| Judge | Now | Seen to fail |
|---|---|---|
| P127 and `format_5.rs` | As before the surveys, which [the last pass](surveys.md#the-last-pass) allows. The seeded comparison has the six forms, and excuses no path | With the pass switched off |
| `releases.rs` | Allows no historical alert, as before | Not tried |
| A router's damaged object | The router is asked again in the bucket itself, which never lies. An object that is there and still damaged fails the run, whatever the faults | With its bytes inverted, and smaller tasks. In seven seeds as they are, no router that was checked had the several objects that this needs |
| A list's alerts after a restore | `check_live` runs, for the entries that the backup had | With the later alerts called historical |
| A partial flood | Owes every line, since the judge waits for the hunt's end | With its count set to 0 |
| A group that is paged again | Needs a fault from 2 s before its first page to 5 s after it. A later one cannot lose the note of that page | With a page repeated after a later fault |
| A sliding export | A version that was fetched with no fault counts as read, so no line may double across it. Across one that was not, the pair is a [look-alike](../docs/known-issues.md), and no judge can ask for more | Not tried |
| The lab's detached searches | After a 409 it waits for the job again, within the same deadline | See below |

The 409 was the lab's mistake. At 12 jobs a second it came four times in a minute, each within 2 s of an order to index again. A job that was done then rightly runs again, and the lab had stopped polling.

`scripts/check-upgrade --seed 1401` found one more. After five rejections a sender offers alerts without the logs' text, and the lab took those for alerts of no line.
It now counts such a message as no delivery, so the whole alerts must still arrive.

## As strict as before, or stricter

| Change | Why |
|---|---|
| An exception's audit record has no values | It is still stored before the change, and names the alert, the rule, the fields and the duration. The values are in the rule's texts until the line is erased, and then nowhere, as intended |
| An upload that was fetched and only grew is no lasting gap | The loosening of 02b0d839 is taken back |
| 02b0d839: a file that grows during a restoration may be cut | It needs its row and lines that had expired, and ends once a later version is saved |
| cb89c38d: audit records, and the rows of cut files | Stricter. During a fault of the store, a refused upload of a record counts as stored. The judges of sign-on and triage were not read |
| 63b365d8: no backfill's gap lasts | Stricter, and tested both ways |
| The simulation's summaries and cold storage | They only add demands |
| The simulation's lists | Rules' alerts are judged as before, and a list's by a judge of their own. That has two holes. After a restore `check_live` is not run, so an alert that is wrongly historical need not be delivered. A flood that calls itself partial owes no line, even after its hunt has ended |
| The oracle joins a spaced hash | It follows the manual by its own method |
| Alerts at the peak, and keepers whose reads hang | The limits are tighter, and the leader's faults are no longer ignored |
| The lab's detached searches | They are off by default. A job that was done runs again when its source is indexed again, and the recorder takes the 409 for a violation |

## Runs

Two to six ran at once on 32 cores, at loads of 60 to 240. Each plan had 150 s of faults, which is less than a round of any plan but `kills`.

| Commit | Plans | Seeds | Violations |
|---|---|---|---|
| b09a5291 | kills, stops | 130110, 130111 | None |
| 07378d20 | kills, stops, store, peers, hangs | 130100 to 130104 | One gap in `kills` ended 24 s late |
| 07378d20 | `spoor-lab check --jobs-per-second 1` | 130120 | One 409, with three orders to index again in its 3 s |
| fd5b0d3a | kills, stops, store, peers, hangs | 130105 to 130109 | None |
| fd5b0d3a | The simulation, with `--lists` | 130130 to 130137 | None |

The late end was the landing of a version that was not among the failed files, and it outlasted `status --wait`. The likely cause, which was not reproduced: `BoundUnread` calls a gap
tight even if a failure has ended since the ledger was read. No saved line or alert was lost or doubled.
