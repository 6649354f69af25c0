# An object whose every reply breaks off stays pending for ever, and is no gap

**Found by** a tester (a model).

**How it showed.** One bit of a new object rots on MinIO's disk, so MinIO breaks off every reply for it while it serves all others. The object stays pending for ever: answers that lack it are complete, `status --wait` never returns, the lag grows without end and `source dismiss` does not know the file (P25, P29). In the control no bit rots.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/dispatch/lease_queue.rs:594: trouble with one file is retried for ever, and a pending file cannot be dismissed.

**It stands.** No fix has been tried.

**Test.** `known_issue_rotten_object_waits_for_ever`, which is expected to fail.
