# A note of the files that wait

What waited was held only in memory. After a restart of every node, a file that had been deleted meanwhile left no trace, and one that
had been uploaded again counted in the lag from its last upload.

| Option | Covers | Costs |
|---|---|---|
| Commit each file before it is reported as pending | Every file that status ever showed | A second commit for each file, and its delay before each alert. A backfill of 730 million files is written twice. While commits fail, status could show nothing as pending |
| Commit only the oldest age | The lag | Little, but a deleted file still leaves no trace |
| **A register of the files that have waited 3 s** | Stalls, outages of the source's store and backlogs, which is when restarts happen | Nothing while files are indexed within 3 s. Otherwise a commit every 5 s and 50 ms a file: by calculation, about 200 bytes a file and 4 kB a second for a source at most |

The third was built (`indexer/src/discovery/waiting.rs`). A successor drops the files that the ledger has got since, and looks at the others' keys.
One that is gone is then searched for, and failed, like any that vanishes. The note carries the commit that its writer had seen, since it may land
after the commit of one of its files.

It holds 1,000 files. If more wait, it holds the new ones that have waited longest, and none of a backfill.

**Left.** `known_issue_pending_file_vanishes_during_restart` kills the only node as soon as status shows the file. Only the first option passes that, and
it moves the window by one commit rather than closing it: a file can always land and go while no node runs.

**Tests.** In `indexer/tests/indexing/vanishing.rs`: `a_file_that_has_waited_and_is_deleted_while_every_node_is_down_is_a_gap` and
`an_outdated_note_of_waiting_files_makes_no_gap`. The first also fills the queue with inherited files. A newer version of one used to need room of its own, so
a queue that was full of stale versions could never move.
