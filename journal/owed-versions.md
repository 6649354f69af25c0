# Owing every kept version until it is judged

## The problem

Discovery and the job each decided which of a key's versions were unread, and each stopped at its own idea of the last one that was known. Whatever either passed over left no record.
Ten scripts lost or doubled lines in that way: an empty object, one denial, an upload that ended late, a move.

## The rule

`versions/owed.rs` gives the listed versions less those that the ledger has judged, oldest first, with no I/O. Discovery and the job both ask it.
A version is judged if it is its key's entry, or if a clue says so. The catalog leaves the clues when an entry ends, so no path through a job can forget to.

## Options

These were weighed by reading. Only the chosen ones were built, and none was timed.

| Question | Option | Verdict |
|---|---|---|
| When is a clue left? | At every verdict | One more row for each of 2 million objects a day, which nothing would delete |
| | When an entry ends | Chosen. An object that is written once leaves none |
| What does it name? | The version's ID | An entry that gets the ETag of an equal upload, or that was written while versioning was off, has no ID of that upload. It would be read again |
| | Its bytes | An undated state that returns would never be read |
| | Both | Chosen. After the last verdict the ID decides, and behind it either will do |
| Where does the rule start? | At the upgrade, for all sources | A source that leaves `--overwrites replace`, or takes keys back from another, would read all their old versions |
| | At a time stored with each source, which only [some changes](bugs/reindex_forgives_unlisted_version.md) reset | Chosen. Before that time, the order of the versions decides, as it did |
| How is a version read that stands behind the last? | As an entry apart | It would be compared with nothing, so a sliding export would double |
| | As its key's next version, and then the present one again | Chosen. It needs no new evidence. If the present one states no times, its lines show twice |
| What follows a denial? | The job's count of troubles | That count belongs to one offer, and a key that changes every second might never reach it |
| | Three more requests, and then a gap that stays owed | Chosen |
| Which is read first, a kept version or the object that it became? | Always the object | The versions before it could not pass their lines on |
| | Always the version | A staged object with one time or none would show under both keys |
| | The version if it has overwritten another | Chosen |

## What it costs

An S3 bucket without versions gets one listing of versions a minute for each range that is polled. A new empty object costs one listing. Each overwritten version leaves up to two small rows in the ledger.
