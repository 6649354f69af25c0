# A client that stopped reading held up commits

**Showed.** With a pager on `GET /files`, the leader indexed nothing in that part of the ledger.

**Cause.** The scan's read-ahead was no longer polled, and held a half-filled slot of the cache on which lookups waited.

**Fix.** Every read of a run goes on in a task of its own, waiting for a slot included. Dropping its caller still cancels it.

**Test.** `a_scan_that_is_not_read_on_holds_up_no_commit` in `catalog/tests/catalog/half_broken.rs`.
