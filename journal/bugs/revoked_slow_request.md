# A request that was finished after the revocation was served

**How it showed.** A client sent its headers, waited until its token was revoked, and then sent the body. It made a new administrator, or read lines
that had landed since.

**Cause.** As for [revoked_follower](revoked_follower.md).

**Fix.** The token is checked again after the body and before the answer. It is known by its register's version, so a new token of the same name does
not revive the old request. A body that is silent for 30 s is refused.

**Test.** `crates/cli/tests/operation/revocation.rs`, `a_request_that_is_finished_after_the_revocation_is_refused`.
