# An uploaded export of a sliding window showed its overlap twice

**Found by** a tester of fixes, a model.

**How it showed.** A key held the last 1,000 s of events and was overwritten every 600 s. If the export was not in order of time, or its last line changed, 400 lines were doubled each time.

**Cause.** The fix in `late_line_hides_earlier_logs.md` asks for a line in common, and of an object only the first and the last were known.

**Fix.** An object's entry has the hashes of a line from its 2nd, 3rd, 5th and 17th latest instants. The last instant is left out, since the next log may have an equal line there.

**Test.** `an_uploaded_export_of_a_sliding_window_replaces_the_last_whatever_its_order_and_its_last_line` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** About 36 bytes for each object's entry, and a sort of each block's times. Not measured.

**Limit.** Entries of earlier releases have no such hashes.
So an export can double once across an upgrade, as `known_issue_sliding_export_doubles_across_an_upgrade` in `crates/indexer/tests/indexing/overwrites.rs` shows.
