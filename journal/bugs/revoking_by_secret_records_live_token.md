# Giving `token revoke` a token's secret in place of its name writes that secret to the audit log

**Found by** a tester (a model).

**How it showed.** An administrator who has found a leaked token gives `token revoke` the token itself in place of its name. That is refused, the token goes on working, and its whole secret is now in the audit log for good, although a token is shown once and only its hash is stored (P74). Control: creating and using the token puts it nowhere in the log.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/tokens.rs:108 records the name unchecked, and the refusal quotes it; so does destinations.rs:43 with a URL.

**Fix.** What is no token's name is refused before anything is recorded, and is not quoted. A destination's name is checked first too.

**Test.** `a_secret_that_is_given_in_place_of_a_name_is_not_recorded` in `cli/tests/operation/audit.rs`.
