# Hunts are partial while Azure throttles with 500 OperationTimedOut

**Found by** a tester (a model).

**How it showed.** An Azure account at its limit answers 500 OperationTimedOut, which Microsoft's "Scalability and performance targets for Blob storage" names beside 503 ServerBusy. Spoor does not slow down for it, and a hunt is partial though the account answers 10 reads every second (P69: throttling costs time, not lines). In the control the same limit is answered with 503 ServerBusy.

**Cause**, as far as it was traced by reading the code of 0.5.0: store/src/s3/refusal.rs:141-147: only ServerBusy is Throttled, and 500 OperationTimedOut is an ordinary failure with eight tries.

**It stands.** No fix has been tried.

**Test.** `known_issue_azure_throttling_by_timeouts_is_partial`, which is expected to fail.
