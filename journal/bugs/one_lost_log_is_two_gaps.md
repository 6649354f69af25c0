# One lost log made two gaps when commits were slow

**Found by** a developer (a model), tracing three tests that had failed in a CI run under load.

**How it showed.** `a_waiting_log_is_a_gap_only_if_rotation_drops_it` counted two failed files for one dropped generation.

**Cause.** The log had waited as `app.log` and as `app.log.1`. Since that run, [a check of the ledger](unread_file_is_forgotten_with_its_name.md) keeps the second loss out. But each was recorded by a task of its own, and the second could read the ledger before the first had committed.

**Fix.** A directory's losses are recorded in turn. Load alone no longer showed the race (670 runs crowded on two cores); a slow index store did.

The other two tests had been changed since that run, and passed 170 such runs each. One had waited for real threads in paused time. The other had waited for a deletion to be noticed, with no worker to try the file.

**Test.** `a_log_that_waited_under_two_names_is_one_gap_however_slow_the_commits` failed 14 of 40 runs without the fix, and none of 120 with it.

**Cost.** A gap may be recorded later by the time that those before it take.
