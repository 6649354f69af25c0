# One long request spoilt others' audit records

**How it showed.** A refused query of 33 MB was copied into the log. Its file failed, with every other record in it, and `_audit` stayed partial for
good.

**Cause.** Records had no bound, while the reader of logs has one.

**Fix.** Details of over 1 MiB go on in further lines, cut between words, so nothing that was asked is left out. A query is cut only where it is too
long to be run. Long records have their own files and their own bound on memory.

**Test.** `crates/cli/tests/operation/audit.rs`, `a_huge_request_spoils_no_record`, and the test in `crates/node/src/audit/record.rs`.
