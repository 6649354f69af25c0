# `spoor mcp` must be restarted after a new `spoor login`

**Found by** a tester (a model).

**How it showed.** `spoor mcp` runs on the session of `spoor login`, which ends. Its tools say to run `spoor login`, but after that they are refused all the same until the model's client is restarted, since the session is read only once (internals/api.md, "MCP"). Control: a newly started `spoor mcp` works on the new session.

**Cause**, as far as it was traced by reading the code of 0.5.0: cli/src/client.rs:59,73 reads the session once.

**Fix.** The client reads the session's file for each call.

**Test.** `on_standard_input_no_batches_are_promised_and_a_new_session_is_used_at_once` in `cli/tests/operation/mcp.rs`.
