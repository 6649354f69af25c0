# A refused URL left its password in the audit log

**Showed.** `source add` of `s3://key:secret@bucket` was refused, and a search of `_audit` then found the secret twice.

**Cause.** A change is recorded before it is tried, and its failure with the message, which quotes the URL.

**Fix.** What is neither a bucket nor a directory is refused before anything is recorded, in previews too. That first missed a signed URL, which
parses as a prefix, and `key:secret@bucket` without its scheme, which parses as a path. Those are now refused likewise.

**Test.** `a_password_in_a_url_that_is_refused_is_not_recorded` in `crates/cli/tests/operation/audit.rs`.
