# A repeated hunt had no deadline

**How it showed.** When reads hung, a remembered hunt waited for minutes and could not be cancelled.

**Cause.** Its one-byte check of the files ran before the query's slices, outside their deadline and their cancellation.

**Fix.** After 2 s the hunt is run afresh, and cancelling ends any wait for a snapshot.

**Test.** `a_repeated_hunt_ends_as_partial_when_reads_hang` and `a_repeated_hunt_is_cancelled_at_once` in `crates/search/tests/cluster/resident.rs`.
