# The audit log could be switched off

**How it showed.** After `source set _audit --exclude '*'`, nothing more was indexed or alerted on, not even that change.

**Cause.** Only removal and dismissal were refused.

**Fix.** Every setting but the retention is refused, since formats and time fields can hide records too. A node takes away any that an earlier release
accepted.

**Test.** `crates/cli/tests/operation/audit.rs`, `the_audit_log_takes_no_setting_but_a_retention`.
