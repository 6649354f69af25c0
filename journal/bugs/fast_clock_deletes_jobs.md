# A node whose clock is days ahead deletes detached searches as expired

**Found by** a tester (a model).

**How it showed.** One node of two has a clock that is two days fast. It deletes, as expired, each detached search that falls to it, so jobs that the sound node has just acknowledged are gone with neither answer nor reason (P146, P54). Control: with both clocks right, every job has its answer.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/job_runner/mod.rs:59,82 deletes by the node's own clock; access/sessions.rs:105 does so for sessions.

**It stands.** No fix has been tried.

**Test.** `known_issue_fast_clock_deletes_jobs`, which is expected to fail.
