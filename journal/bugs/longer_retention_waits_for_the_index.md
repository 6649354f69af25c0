# Saved lines were left out until a longer retention had read the old segments

**Found by** a tester of the operator's tools, a model.

**How it showed.** With one segment missing, a retention was made longer. A late file was then indexed, yet complete answers lacked its lines, and `status --wait` failed.

**Cause.** Searches went by the old bound until the expired files had been hidden, which takes a read of each segment that reaches below it. A segment that was unreadable,
and not yet marked as damaged, stopped that. On a large or slow index the same answer was wrong for as long as the reading took.

**Fix.** Searches, gaps and rebuilds go by the new bound from the commit that sets it, since its [floor](longer_retention_brings_lines_back.md) already hides what had expired.
For the same reason a damaged segment is passed over.

**Tests.** `a_longer_retention_holds_for_a_new_file_before_the_bound_has_moved` in `search/tests/cluster/lengthened.rs`, and
`a_missing_segment_does_not_hold_up_a_longer_retention` in `indexer/tests/indexing/retention.rs`.

**Cost.** None.
