# A note of the files that wait

What waited was held only in memory. After a restart of every node, a file that had been deleted meanwhile left no trace, and one that
had been uploaded again counted in the lag from its last upload.

| Option | Covers | Costs |
|---|---|---|
| Commit each file before it is reported as pending | Every file that status ever showed | A second commit for each file, and its delay before each alert. A backfill of 730 million files is written twice. While commits fail, status could show nothing as pending |
| Commit only the oldest age | The lag | Little, but a deleted file still leaves no trace |
| A register of the files that have waited 3 s | Stalls, outages of the source's store and backlogs, which is when restarts happen | Nothing while files are indexed within 3 s. Otherwise a commit every 5 s and 50 ms a file: by calculation, about 200 bytes a file and 4 kB a second for a source at most |

The third was built first (`indexer/src/discovery/waiting.rs`). A successor drops the files that the ledger has got since, and looks at the others' keys.
One that is gone is then searched for, and failed, like any that vanishes. The note carries the commit that its writer had seen, since it may land
after the commit of one of its files.

It left two holes. A file that `status` had shown, or whose notification was acknowledged, could go without a trace in its first 3 s.
And the register held 1,000 files, and none of a larger backfill.

## Noted before anyone is told

No design closes the window for every file: one can always land and go while no node runs. What can be exact is that **a file that anyone was told of is
indexed or a gap**. One that nobody was told of, and that left no trace, is then the same history as one that no listing saw.

| Option | Why not |
|---|---|
| Show only the files that are noted | `status` would say that nothing is pending for 3 s, and for as long as commits fail |
| Note every file as it is found | A second commit for each file, though mostly nobody is looking |
| **Note them when someone asks** | `status`, `files` and a notification wait for one commit, if a file waits that is not noted yet. Indexing never waits for it |

The second was [added later](bugs/found_file_vanishes_with_crash.md) all the same, since one crash could lose a found file in silence.

`status` asks the sources that have such files to note them, asks the leader again, and leaves out what was found in between. If the note takes over a second, it gives the whole
count and marks it as an estimate. `files` hands the discoverer the files that it is about to show, since the leader may have them from an earlier one.

The note now holds the whole queue. Files are numbered as they are found, and a blob holds an interval of numbers, so a renewal writes only what is new. Small blobs are
joined as in a binary counter. Up to 32 files stay in the register itself. A backfill thus writes about 200 bytes more for each file, by calculation.

A discoverer writes only over the version that it wrote or took over. Before, it wrote over whichever was there, so a successor could erase what a predecessor had just promised.
It takes over beside its first listing, and vouches for no lag until that is done.

**Tests.** `vanishing/told.rs`, and in `indexer/tests/indexing/vanishing.rs`: `a_file_that_has_waited_and_is_deleted_while_every_node_is_down_is_a_gap` and
`an_outdated_note_of_waiting_files_makes_no_gap`. The first also fills the queue with inherited files. A newer version of one used to need room of its own, so
a queue that was full of stale versions could never move.

## Twins that excused each other

Of two waiting files with the same bytes, the one found later is the heir, and is a gap for both. If the heir vanished while the first was still there, it was no gap,
and neither was the first when it went too. An inherited file is always found later, though it may be long gone. The twin that excuses a file now takes that duty back.

## Beyond the queue

Files that found no room in the queue were counted but never named, so one that was deleted meanwhile left no gap, even if no node restarted.

| Option | Why not |
|---|---|
| A count or digest for each range | A new file hides a lost one or looks like one, and the gap would name nothing to dismiss |
| A blob for each listed page | 811,000 names in every node's snapshot at 730 million files, and a restart cuts other pages |
| **Batches of about 200,000 files, in runs of neighbouring keys** | By calculation, 3,650 registers and 100,000 runs at that size. Not run at that size |

A listing's files are written unless a run over the same keys has them, so sweeps and restarts read but do not write. Small batches are joined as in a binary counter.
Once a run's keys are all queued, it is walked beside the ledger. Files that are missing wait until the whole source is queued, since they may have been moved,
and one walk of the ledger for each 200,000 looks for their ETags. The rest vanish like any waiting file.

29,000 keys like CloudTrail's took 20 bytes each. Their ETags were counters; real ones add about 17, which makes 27 GB at 730 million files, until they are indexed.
The tests are in `vanishing/overflow.rs`.
