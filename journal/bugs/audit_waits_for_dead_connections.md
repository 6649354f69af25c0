# Dead connections made a node refuse searches for 30 s

**How it showed.** When open connections to the store fell silent, two nodes refused 61 searches with "the audit log cannot be written", though new
connections worked.

**Cause.** By reading, not by a trace: the four uploads under way waited out the store client's 30 s, and a search waits 20 s for its record. The
budget for hedges did not cover them.

**Fix.** An upload that is 3 s late, or more for a long one, gets another try beside it, under the same name.

**Test.** `crates/node/src/audit/uploads.rs`, `an_upload_does_not_wait_for_connections_that_have_died`.
