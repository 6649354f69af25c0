# A resumed restore ignored `--revoke`

**Found by** the tester of backups (a model).

**How it showed.** It printed a note and exited with 0, and the token worked.

**Cause.** Its catalog existed already.

**Fix.** It fails if a named token of the backup works there.

**Test.** `nodes_detect_while_a_restore_is_unfinished_and_name_what_they_cannot_search` in `crates/cli/tests/operation/backup.rs`.
