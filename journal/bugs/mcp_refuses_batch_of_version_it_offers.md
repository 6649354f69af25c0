# `/mcp` refuses batches, although it offers a version of the protocol that requires them

**Found by** a tester (a model).

**How it showed.** `/mcp` agrees on the protocol's version 2025-03-26, in which a server must take JSON-RPC batches, and then refuses a batch with 400 (mcp.md; that version's "Base Protocol", "Batching"). Control: the same two requests are answered one by one.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/mcp/mod.rs:53 offers every version that the library knows.

**Fix.** `/mcp` answers a batch of up to 64 messages, one after another. Withdrawing the version would have cut off the clients that know no later one. On standard input the library reads no batches, so such a client is offered 2024-11-05 there.

**Test.** `a_batch_is_answered_message_by_message` and `on_standard_input_no_batches_are_promised_and_a_new_session_is_used_at_once` in `cli/tests/operation/mcp.rs`.
