# A refused source can still leave a secret in the audit log (open)

**How it showed.** `source add` with a password in `--endpoint` or `--sqs-queue-url`, a secret with a slash in its URL, or a signature in small
letters was refused, and the secret was then in `_audit`.

**Cause.** A change is recorded with all that it asked, before it is checked.

**Fix.** [Refusing known forms first](refused_url_leaves_password_in_audit_log.md) was tried twice, and each time another form was found.

**Test.** `crates/cli/tests/operation/audit.rs`, `known_issue_refused_secret_is_recorded`, which is expected to fail.
