# The audit log went blind when an index was moved

**How it showed.** After a move or a restore, searches of `_audit` were complete and empty for all later records, and rules on it raised nothing.

**Cause.** The source kept the old place's URL, while nodes wrote to the new one.

**Fix.** After its first record a node points the source at its own index, with the new command `MoveSource`. The ledger stays, so the copied files
are neither indexed nor alerted on twice.

**Test.** `crates/cli/tests/operation/audit.rs`, `the_audit_log_follows_an_index_that_is_moved`.

**Also.** Doing it in `catalog import` would miss a plain copy of the bucket. Removing and adding the source would raise every old alert again.
