# A resumed restore ignored `--keep-token`

**Found by** the tester of that option (a model).

**How it showed.** A restore that had begun with all tokens was run again with one, and exited with 0. All worked.

**Cause.** Only the options that revoke were compared with the catalog.

**Fix.** Any choice is, by the function that a new restore uses.

**Test.** `a_resumed_restore_is_refused_if_it_keeps_fewer_tokens_than_it_began_with` in `crates/cli/tests/operation/backup.rs`.

**Cost.** None.
