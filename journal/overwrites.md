# Telling a correction from another file

This is the design up to 0.3.0. [line-identity](line-identity.md) has replaced it.

A new version under a name either replaces the old lines or leaves them. That was guessed from two end lines and the middles of two time ranges, and an
entry was hidden whole or not at all. Each change of the guess erased lines in one case or doubled them in another, since a sliding export and a next log
that resends its last batch look alike. Neither whole answer is right for them.

| Option | |
|---|---|
| A hash of every line in the entry | Exact, but 4 bytes a line is as large as parts of the index |
| Leave the shared lines out of the new version | They would go when the old one is dismissed, though their file has them |
| Hide ranges of records in searches | Every count from the index would need to know of them |
| **A sketch to decide by, and the old version's rest in the same commit** | Chosen |

**The sketch** has the time and a 32-bit hash of the first and the last two lines, of the 16 lines with the least hashes (all, up to 32), and of the 1st, 2nd, 3rd, 5th … 1,025th latest.
While a version is read, it is searched for those, and its records in the old period are counted. `pipeline/likeness.rs` decides from that.
An earlier release's entry gets a sketch from its copy. Without a copy its times are taken to be even, and no line is known, so a version that has moved on, or has shrunk at an end, is no correction.

**The rest.** If the old version stays and shares lines, `pipeline/rest.rs` writes the rows of its copy again, owning only the records that the new text lacks. That is exact, by
text, time and number of repeats. Without a copy the entry becomes a failure that ends at its last lost line, since a gone file's blocks would still be counted.
A rest keeps the whole text's sketch, so a correction that is first seen half written ends as if it had been seen whole.

**What changes for users.** Lines that are trimmed from a log, or slide out of an export, used to vanish from complete answers. They now stay, or are a gap until dismissed.

**Costs.**
- A sketch takes 206 bytes at most with times in seconds and 242 in milliseconds, for a file of five minutes. At 2 million files a day that is about 0.4 GB a day of ledger.
- Every record is hashed. A version that meets a copy's times has the rows of those times read, and the copy indexed again if they share a line.
- Each upload of a sliding export leaves one entry. Without a copy it is a failed one, and counts of earlier times are partial.
- The first overwrite of an earlier release's copy reads all of it.

**What times cannot tell.** All-new text whose times only partly meet the old ones may be either. The old version then stays. Of the promise check's rewrites with
times scattered at random over ten days, a model of the rule keeps about 3% beside the new version, most of under 15 lines; of its other rewrites, none in 3,000.

**Test.** `saved_lines_stay_and_double_only_without_evidence` in `indexer/tests/indexing/versions.rs` draws series of corrections, next logs, late lines, short uploads, slides and trims, some across an upgrade.
