# An exception that was made from an alert on the audit log shows that record's values to every reader

**Found by** a tester (a model).

**How it showed.** An administrator makes an exception from an alert of a rule on the audit log. Every reader can then fetch the exception, which holds that record's values: who hunted for what. Only admins may read the audit log (access.md, "Tokens", "Audit log"; P72). Control: the reader is refused the audit log and the alert, and no rule tells the text before the exception is made.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/rule_scope.rs:9-12,21 hide exceptions only from limited tokens.

**It stands.** No fix has been tried.

**Test.** `known_issue_exception_shows_audit_log_to_readers`, which is expected to fail.
