# Hunts are partial while Azure throttles with 500 OperationTimedOut

**Found by** a tester (a model).

**How it showed.** An Azure account at its limit answers 500 OperationTimedOut, which Microsoft's "Scalability and performance targets for Blob storage" names beside 503 ServerBusy. Spoor does not slow down for it, and a hunt is partial though the account answers 10 reads every second (P69: throttling costs time, not lines). In the control the same limit is answered with 503 ServerBusy.

**Cause.** Only `ServerBusy` counted as Azure's throttling, so a 500 `OperationTimedOut` got eight tries at full speed.

**Fix.** It counts as throttling. One blob that always gives it is still given up, as [any object that is always refused](object_that_is_always_throttled.md).

**Test.** `azures_timeout_at_its_limit_is_throttling`.
