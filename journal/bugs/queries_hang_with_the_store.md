# Listing and cancelling queries hung while the store did

**How it showed.** With the store stopped, `GET /queries` gave no answer in 25 s. With one that was only very slow, it failed after 15 s.

**Cause.** Both calls had begun to confirm the caller's token with the store, and waited for as long as that took.

**Fix.** They are refused after 5 s with the reason. A node's own `SPOOR_TOKEN` cannot be revoked, so it needs no confirming and still works.
Going ahead unconfirmed was rejected: a node that is cut off would show a revoked token the newest queries.
The cost is that other callers can end a query during an outage only by closing its connection.

**Test.** `queries_are_listed_and_cancelled_or_refused_while_the_store_hangs` in `crates/cli/tests/operation/revocation.rs`.
