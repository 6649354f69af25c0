# Detached searches that must run again all start at once, and can fail for lack of memory

**Found by** a tester (a model).

**How it showed.** A user's six detached counts have finished, one after the other, and an admin then gives their source an `--exclude` that fits no file. All are run again at the same moment, take each other's memory, and fail for good with advice to ask for fewer groups, so answers that should last 24 hours are lost (P146; search.md names no such cause of failure). Control: a single such job is run again after the same change, and keeps its answer.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/job_runner/mod.rs:61 starts every job that needs running at once, and job_runner/attempt.rs:81 takes a table that lost its memory to other queries for a final failure.

**Fix.** On each node, the jobs that have run before take turns. A first attempt that finds no memory left is tried again in that way. The cost is that a long job delays the others that must run again, as after its node has died.

**Test.** `jobs_that_must_run_again_do_not_take_each_others_memory` in `cli/tests/operation/jobs.rs`.
