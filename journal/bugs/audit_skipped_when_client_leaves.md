# A change had no audit record if its client left

**How it showed.** A client that timed out during the commit removed a rule or a source, and no record was written.

**Cause.** The record followed the commit, in a handler that is dropped with its connection.

**Fix.** The record is stored first, and a change runs in a task of its own. See [audit-order](../audit-order.md).

**Test.** `crates/cli/tests/operation/audit.rs`, `a_change_whose_client_leaves_is_made_and_recorded_or_neither`.
