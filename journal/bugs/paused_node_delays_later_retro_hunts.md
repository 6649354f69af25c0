# After a node was paused, every later hunt of a list waits twice as long as that pause

**Found by** a tester (a model).

**How it showed.** One of two nodes is paused for 40 s while it indexes a file, and a watched list gains an entry meanwhile. Once it is back and all is well, every later entry of any list waits twice that pause before its old lines are hunted, with no upper bound and no reason shown (P63, P166). Control: without the pause, the same entry's old line alerts in seconds.

**Cause.** A job that the fence refuses asks for twice its wall time, and every later hunt slept that long, whether or not any job was under way.

**Fix.** Past its first 3 s the fence waits only while a file that was known when it began is still pending, or a source is being indexed again.
Waiting only for the refused files was rejected: under a busy feed every large file would be read twice. The lag was rejected too, since a quiet bucket's is up to 45 s.

**Test.** `a_hunt_waits_as_long_as_a_job_has_asked_only_while_files_are_being_indexed`.

**Cost.** None. Beside a backfill or a stuck file, the wait after a pause still shrinks by only a quarter for each hunt.
