# A waiting or denied file that was replaced left no gap

**Found by** the tester of clients (a model).

**How it showed.** An object that was pending, denied or only told of was deleted, and other bytes landed under its key. Answers were complete without its lines. So it was for a local file in no rotation.

**Cause.** The queue, its note, the audit of files beyond the queue, notifications and the ledger each took any later version of a key for the earlier one.

**Fix.** Each keeps a version until [its own lines are found](../fate-of-waiting-files.md). The catalog turns a denied version into such a gap in the commit that replaces it.
Two tests had demanded no gap for a file that was rewritten with other lines, which is the same on disk as one that was deleted and replaced. The simulation and the promise checker now allow a gap for a version that was overwritten unsaved.

**Test.** `indexer/tests/indexing/vanishing/overwritten.rs`, `a_waiting_file_that_is_rewritten_is_a_gap_only_if_it_loses_a_line` and `a_version_of_a_sliding_export_is_a_gap_only_if_those_around_it_lack_a_line`.

**Cost.** Five HEADs for each version of an object that is skipped, and up to two reads of its successor. Objects get this from format 5 on.
