# The test of two lost leases failed now and then

**Found by** a developer, a model.

**How it showed.** `after_two_lost_leases_a_trial_finds_the_file_that_crashes_and_clears_the_others` failed in 4 of 240 runs on a loaded machine: no file was tried.

**Cause.** The test's. A node in its cluster dies task by task. Each trace showed a job that outlived its threads and gave its lease back, which counts as no loss.

**Fix.** The node is cut off from the leader before it is killed, as a dead process is. The assertions are the same.

**Wrong guess.** Waiting until the dead node had been missed changed nothing, and is undone.
