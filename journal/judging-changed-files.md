# Judging files that change

The rules for [which line is which](line-identity.md) were redesigned, and the judges had to follow. They were written from the design's words, before
its code existed, and were first run against the old code to see them fail.

## The problem

The old judges assumed that an overwrite replaces a file, and knew a line by its text. The independent check went further: it did not upload a version
whose times left in doubt what Spoor would guess. So the cases that were wrong were the ones that nobody judged.

## A model test of the real indexer

Writers give each line a serial number that is in no file. The truth is every serial that was whole in a file when that was read.

| How to drive the indexer | Verdict |
|---|---|
| Whole nodes, and `settle`, as `rotations.rs` does | Reads every file at once, in an order of its own, and waits on the real clock. The model could not replay it |
| Simulated time | Directories are real, and their calls block |
| The policy alone, with no I/O | Would miss the ledger, the catalog's check and the alerts |
| **A stepper: the real listing of one key and the real job, told how long the version has been known** | 360 histories in 5 s, and the same reads can be exported |

Inodes are kept open so that none is used twice, and each change waits for the file system's clock to tick. Otherwise a seed would not always run alike.
The stepper leaves out the dispatcher, batches of several files, and files that vanish while they wait. The tests with real tools have those.

Seeds 0 to 3,599, with 87,361 lines:

| | Lost | Alerts missed | Doubled | Alerts doubled | Histories that drop a saved line |
|---|--:|--:|--:|--:|--:|
| 0.3.0's rules | 4,062 | 711 | 3,294 | 11,993 | 816 |
| The Python model | 92 | 69 | 8,523 | 5,947 | 0 |
| The new code, an hour into its life | 91 | 70 | 8,087 | 5,677 | 0 |

These seeds were used in development. The model itself is inexact for distinct dated lines in 9 of 400 half-seen mirrors, and leaves a gap when a compressed
generation is deleted. The test demands exactness for the first all the same, and allows the second.

## Real tools

logrotate in 17 ways, rsync in 7 and `aws s3 sync` in 4 run against three nodes that are killed and paused. logback's and Zeek's steps are imitated: a JDK and a
compiler for one rename and one gzip did not seem worth their place in CI, and an imitation can pause where it may be seen.
The old code passed all but the sliding export. So these guard what was right, and found nothing new.

## The independent check

Four places had been loosened, and are strict again.

| Was | Is |
|---|---|
| `settle_retention` let Spoor's last answer decide whether an upload under way had expired | Gone. A source shows what is within its present retention, so nothing is in doubt |
| `unexpired` and `excused` let such a version's lines come and go singly | An answer must keep to one bound. That is stricter than before the loosening too, when a bound on the move excused any line below it |
| One doubtful line reduced an aggregate to bounds | It must be exact under one of the bounds |
| `is_clear` discarded overwrites with ambiguous times | Gone. Under `replace` each one replaces, and under `keep` each one stays |

Two allowances are new. The first version that is read of a key may leave the index whole, for a gap that covers it. And under `replace`, a version of which
nothing can be read may leave the last one's lines in place.

Its old overwrites share no line with what they overwrite, so they could not show a line that is counted in two versions. The new exports do. Their lines come and go in
pairs with two times, so whichever versions are read, the rules have evidence and the answer is one.

| It found | Cause |
|---|---|
| A line shown twice after a correction, and another after a restore | The gap of a key's first version gave the line before the copies were asked. It takes four versions, and the model test did not fail: its rewrites are not held to exactness |
| A gap that began in 1677 | A source's gap had only an end |
| One gone line in 10,398 with no mark | The mark was looked up by the file's ID in the newest ledger, and the file had been indexed again under the query |
| A new match that did not page | Any text under a key whose entry had expired was taken to have expired before |

The judge was wrong three times. It took a version under a gap for one that was still to be indexed, and so accused the lag and the order of commits. The simulation's
counted a source's lost files within a gap that a cursor had cut. And one of the tampered histories dropped the last line of a file that had grown by one, which is an earlier version.

## The mark

| Where a line is found to be gone | Verdict |
|---|---|
| In the segment | A file that goes would mean a new segment |
| A list of gone files in the snapshot | Unbounded, and every node holds it |
| The ledger, for every file in an answer | A lookup for each file of a hunt |
| **The ledger, for copied blocks of sources that have gone files** | No request for objects that are read in place |

Raw lines and CSV are read by programs, so they get no mark. The summary says how many are gone.
