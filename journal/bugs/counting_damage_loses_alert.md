# Lost windows lost an alert

**Showed.** With the blob of open windows deleted, three failures and two more raised nothing.

**Cause.** Counting started afresh, though the batches held every match.

**Fix.** The windows are rebuilt from the batches, which may not expire while the windows name them.

**Test.** `lost_windows_are_rebuilt_with_their_counts_and_their_alerts`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** The first attempt stopped at the cursor, and so missed the alerts of the last round and raised them again.
