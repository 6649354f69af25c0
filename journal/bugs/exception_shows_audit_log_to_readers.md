# An exception that was made from an alert on the audit log shows that record's values to every reader

**Found by** a tester (a model).

**How it showed.** An administrator makes an exception from an alert of a rule on the audit log. Every reader can then fetch the exception, which holds that record's values: who hunted for what. Only admins may read the audit log (access.md, "Tokens", "Audit log"; P72). Control: the reader is refused the audit log and the alert, and no rule tells the text before the exception is made.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/rule_scope.rs:9-12,21 hide exceptions only from limited tokens.

**Fix.** Below an admin, an exception is hidden if its rule reads a source that the caller may not, or if it does not run and so has no known sources. It shows again if an admin edits its rule to read other sources.

**Test.** `only_an_administrator_sees_an_exception_that_was_made_from_the_audit_log` in `cli/tests/operation/audit.rs`.
