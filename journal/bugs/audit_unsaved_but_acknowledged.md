# A change was acknowledged without its audit record

**How it showed.** While the store refused writes under `audit/`, a new administrator was made, and the record died with the node.

**Cause.** A failed upload was only logged.

**Fix.** A change is refused unless its record is stored. Only a revocation and the cancelling of a query go ahead without. See
[audit-order](../audit-order.md).

**Test.** `crates/cli/tests/operation/audit.rs`, `without_the_audit_log_only_a_revocation_goes_ahead`.
