# A revoked token went on receiving alerts

**How it showed.** `spoor alerts --follow` printed new alerts, with their lines, long after its token was revoked, and was in no list from which to
cancel it.

**Cause.** A token was checked once, when the headers arrived.

**Fix.** One guard stands around every route. It checks the token against the latest snapshot before each piece of an answer leaves, and at each
catalog change while a stream is quiet. The stream is broken off, so it cannot look whole.

**Test.** `crates/cli/tests/operation/revocation.rs`, `a_feed_of_alerts_is_broken_off_by_the_revocation`.
