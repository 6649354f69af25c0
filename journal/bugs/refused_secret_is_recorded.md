# A refused source left a secret in the audit log

**How it showed.** `source add` with a password in `--endpoint` or `--sqs-queue-url`, a secret with a slash in its URL, or a signature in small
letters was refused, and the secret was then in `_audit`.

**Cause.** A change was recorded with all that it asked, before it was checked.

**Fix.** Adding, changing and previewing a source run all their checks first, the listing too. What passes is recorded whole before it takes effect or is
answered. What fails is recorded with the source's name alone, and without the reason, which may quote the secret.

**Guessed wrongly.** [Refusing known forms first](refused_url_leaves_password_in_audit_log.md) was tried twice, and each time another form was found.

**Cost.** The log no longer says which bucket or endpoint a refused request named. A change of `access` or `exclude` is checked twice.

**Test.** `nothing_that_a_refused_source_asked_is_recorded` in `crates/cli/tests/operation/audit.rs`.
