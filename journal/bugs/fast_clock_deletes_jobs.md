# A node whose clock is days ahead deletes detached searches as expired

**Found by** a tester (a model).

**How it showed.** One node of two has a clock that is two days fast. It deletes, as expired, each detached search that falls to it, so jobs that the sound node has just acknowledged are gone with neither answer nor reason (P146, P54). Control: with both clocks right, every job has its answer.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/job_runner/mod.rs:59,82 deletes by the node's own clock; access/sessions.rs:105 does so for sessions.

**Fix.** Jobs, tokens, sessions and exceptions are dated and judged by `ClusterClock`, which is the node's clock held within what the store's last reply allows. It makes no request. Only it makes a `ClusterTime`, which a new job and a token's end require. A job is deleted only once the retention clock agrees too, so a store whose clock jumps ahead for a moment deletes none.

**Test.** `a_fast_node_dates_and_judges_jobs_exceptions_and_tokens_by_the_store` and `so_does_a_slow_one` in `cli/tests/operation/clocks.rs`.
