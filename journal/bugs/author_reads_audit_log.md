# An author could read the audit log through a rule

**How it showed.** A rule on `_audit` sent its lines to every destination, and the count of alerts told its author what others hunted for.

**Cause.** Rules were checked only for limited tokens.

**Fix.** A change needs an administrator if it bears on any rule that reads `_audit`, before or after: saving, replacing, removing, filtering or
correlating it.

**Test.** `crates/cli/tests/operation/audit.rs`, `only_an_administrator_changes_what_rules_make_of_the_audit_log`.
