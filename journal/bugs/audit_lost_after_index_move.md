# The audit log went blind when an index was moved

**How it showed.** After a move or a restore, searches of `_audit` were complete and empty for all later records, and rules on it raised nothing.

**Cause.** The source kept the old place's URL, while nodes wrote to the new one.

**Fix.** After its first record a node points the source at its own index, with the new command `MoveSource`. The ledger stays, so the copied files
are neither indexed nor alerted on twice.

**Test.** `crates/cli/tests/operation/audit.rs`, `the_audit_log_follows_an_index_that_is_moved`.

**Later.** A tester of the operator's tools, a model, found that the old place was read until that first record. After a restore its later files were indexed and then
were a lasting gap, and if it was lost, `status --wait` failed. A node now moves the source before its indexer starts
(`the_audit_log_of_a_moved_index_is_read_at_the_new_place_before_its_first_record`).

**Also.** Doing it in `catalog import` would miss a plain copy of the bucket. Removing and adding the source would raise every old alert again.
