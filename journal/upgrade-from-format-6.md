# The upgrade from 0.5.0, tried with the real program

The old nodes were the release build of bd9b45af, and the new ones development builds. The machine's 32 cores had a load of 70 to 90, so no time here is a figure of speed.
The *early* code is 8669d9af, and the *later* code is 31336797.

## Fixtures that do not age

A scheduled rule makes up every period that it has missed, and a job is deleted after a day. So a plain copy of an index at work would test something else each day.

| What ages | Remedy | Lost, and why |
|---|---|---|
| Periods | The store's clock is set to the day of the logs, for writing and for reading | A yearly schedule: no period could be missed or judged within a test |
| A job, by the nodes' clocks | A node whose clock was a century ahead took it | libfaketime in the tests: CI would need it for every run |

The four new tests also pass with the machine's clock 200 days behind, and 3 and 20 years ahead.

A wrong guess: that the eight extra alerts of an export's first overwrite were pages. They are historical. The upgrade leaves a file's entry with its old reading, so when the file changes, the lines that it keeps are judged again, by newer rules too.

## Mixed clusters

`scripts/check-upgrade` replaces three nodes one by one.

| Code | Seed | Faults | Files | Alerts | Broken promises |
|---|---|---|--:|--:|---|
| Early | 7501 | Calm | 976 | 2,611 | None |
| Early | 7501 | 35 | 988 | 2,559 | None |
| Later | 7502 | Calm | 917 | 2,062 | None |
| Later | 7502 | 35 | 900 | 2,091 | **One search after the faults got no answer** |

In that one, a new node closed the connection 50 ms after the request. The hunts before it had ended about 30 s earlier. A node closes a connection that has been idle for 30 s, and the lab's client keeps one for 90 s.
So we suspect that the request met that close. This is not confirmed, and the run was not repeated.
The lab's client and the command line's now drop a connection after 20 idle seconds. No judge, limit or load has changed.

`experiments/promise-check/upgrade.py` adds scheduled rules, first sightings, watched lists and growing logs, and goes back to 0.5.0 before format 7 starts.

| Code | Seed | Nodes are | Files | Alerts | Lines or alerts lost or doubled |
|---|---|---|--:|--:|---|
| Early | 1 | Stopped | 731 | 2,543 | None |
| Early | 2 | Killed | 750 | 2,365 | None |
| Later | 3 | Killed | 723 | 2,386 | None |
| Later | 4 | Stopped | 704 | 2,562 | None |

**Its judge accepts gaps, and there was a false one in each run.** A plain object that only grows, once a second, got failed versions that were "replaced before it was read", although all its lines were shown.
Run 4 ended with two, of which one dated from before the first new node. With no upgrade, 70 s of such growth left one in each of three runs of the new code, and none in four runs of 0.5.0.
The slower build may explain that difference. The cause was not traced.

## What the upgrade fetches

`experiments/upgrade-comparison/fetches.py` counts the store's reads. These are of the later code.

| Logs | Files | Stored | Fetched | Hunts with a new gap |
|---|--:|--:|--:|---|
| Generated, of all eleven sources | 550 | 54.7 MB | **0** | None in 249 rounds |
| Public samples of 17 kinds | 205 | 16.5 MB | **3.4 MB, or 21%** | Only in the five sources with fetched files, and none at the end |

| Samples | Fetched, of their bytes | Why |
|---|--:|---|
| Windows events in JSON, 1.3 MB | 200% | All five files now have other fields. Each is fetched to compare it, and again to index it |
| CloudWatch envelopes from Firehose, 0.6 MB | 100% | Fetched once, so they seem to read alike |
| CEF, 27 KB | 72% | Read alike |
| Host logs, 0.8 MB | 8% | Read alike |
| Zeek, 8.9 MB | 0.8% | Not looked into |
| The other twelve kinds | 0 | |

So the target of 2% holds for the generated logs, and not for the samples. Without the Windows events, which must be read again, 5% of those are fetched, and four fifths of that are the envelopes.
For the Windows, CEF and host logs, `run.py` found every record, time and field to equal those of a fresh index.

A first count gave up to 5,800%, because the hunts that looked for gaps fetched logs themselves. So a run now counts either fetches or gaps.
