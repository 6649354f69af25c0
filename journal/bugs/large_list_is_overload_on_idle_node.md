# A body that could never fit was called an overload

**Found by** the tester of clients and answers (a model).

**Showed.** An idle node gave 429, and `spoor sweep` tried for two minutes.

**Cause.** Every refusal of memory was an overload.

**Fix.** What an idle node could not hold gets 422.

**Test.** `a_body_that_no_idle_node_could_hold_is_not_worth_retrying` in `cli/tests/operation/bodies.rs`.
