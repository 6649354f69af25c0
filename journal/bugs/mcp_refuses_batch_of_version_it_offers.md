# `/mcp` refuses batches, although it offers a version of the protocol that requires them

**Found by** a tester (a model).

**How it showed.** `/mcp` agrees on the protocol's version 2025-03-26, in which a server must take JSON-RPC batches, and then refuses a batch with 400 (mcp.md; that version's "Base Protocol", "Batching"). Control: the same two requests are answered one by one.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/mcp/mod.rs:53 offers every version that the library knows.

**It stands.** No fix has been tried.

**Test.** `known_issue_mcp_refuses_batch_of_version_it_offers`, which is expected to fail.
