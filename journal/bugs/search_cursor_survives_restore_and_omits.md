# A search cursor outlived a restore

**Found by** a tester of the operator's tools (a model).

**How it showed.** Its last page was complete and lacked lines.

**Cause.** It names a commit by its number, which a restored index uses again.

**Fix.** Each restore notes a random number in the catalog, and cursors are sealed with it.

**Test.** `a_search_cursor_from_before_a_restore_is_refused` in `crates/cli/tests/operation/backup.rs`.
