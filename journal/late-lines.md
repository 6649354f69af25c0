# Late lines and partial answers in scheduled rules

## The problem

A period had one verdict, from a complete answer, once the lag had passed it. Testers lost alerts to that in four ways: a file that landed after the `delay`, as CloudTrail's do by default; one failed file; a volume that was not mounted; and a clock that was ahead for a moment.

## The rule

> A period may be searched any number of times. Each search records only the lines and groups that have no alert in that period yet.

Once a second search is harmless, all four have one remedy, which is to search again. The options below were weighed by reading, and only the chosen ones were built, so they have no measurements.

| Question | Chosen | Lost, and why |
|---|---|---|
| How late lines are noticed | The job notes the times of its new live lines in its commit, as a ledger row. The duty follows those rows with one cursor, and compaction drops what it has passed | Segments' times: merges join them, and backfills add them too. A file's times: a growing log would reopen its whole day at each growth. A list in the source's state: every commit would rewrite that state |
| How exact those times are | Up to eight ranges for each source | One range: a stray line would reopen every period in between |
| What has alerted | The alerts themselves, found by the ledger's `Alerted` notes under the rule and the period's end | Hashes in the register: every node holds it, and a period has up to 1,000 rows. Reading the rule's alerts back from now: a week of a busy rule is 10,000 sections |
| What a row is known by | The columns that more lines cannot change. Rows are paired one for one, so equal ones are counted | Its text: a count that grew would page again |
| A row's ID | Made from those columns, so that it is the same after a restore whatever has landed since | For periods that ended before the upgrade it is still made from the text, since 0.5.0 may have sent it |
| Periods that 0.5.0 judged | Not reopened, since they have no notes | A second way to find their alerts, for a few minutes of lines that 0.5.0 lost too |
| Which text judges a reopened period | The newest | Not reopening after an edit: a new title would lose late lines. The price is that a wider query also pages for a reopened period's older lines |
| Whether a partial answer alerts | Decided for the query, by following each column through its stages | A notice in place of the alerts: the brief promises the alerts |
| How long the other rows wait | Ten minutes | The two minutes of first sightings: a short outage of the store would page for every silent host |
| A lag that is stuck | A gap, after a minute or an hour | Waiting: one missing folder silenced every rule that names no source |

## Why no arrival is lost

Every commit of the duty stores the cursor, together with each rule whose reopened periods have changed, and is refused if the cursor has moved. So a node that takes over reads again all arrivals whose effect was not stored.
An arrival that is read while its period is being searched reopens that period afterwards, since the search's snapshot may lack it.

## What is left

- A late line cannot withdraw an alert on silence.
- Logs that trickle in for 15 minutes cost each period up to 15 searches, unless the rule has a `delay`.
- A bare mount point looks like a quiet source, so a rule on silence alerts as if confirmed.
