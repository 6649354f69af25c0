# A revoked token's search went on

**Found by** a tester (a model).

**Showed.** A scan through `/search.json` or MCP went on reading logs after its token was revoked.

**Cause.** Revocation was watched only while a body streamed.

**Fix.** The guard drops any handler of a read when its pass lapses. MCP's tools run in a task of their own, and are dropped in the same way.

**Test.** `a_handler_that_has_yet_to_answer_is_dropped_by_the_revocation` in `cli/tests/operation/revocation.rs`.
