# After a node was paused, every later hunt of a list waits twice as long as that pause

**Found by** a tester (a model).

**How it showed.** One of two nodes is paused for 40 s while it indexes a file, and a watched list gains an entry meanwhile. Once it is back and all is well, every later entry of any list waits twice that pause before its old lines are hunted, with no upper bound and no reason shown (P63, P166). Control: without the pause, the same entry's old line alerts in seconds.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/job/mod.rs:706 asks for twice the wall time of any refused job, also one that was only paused or whose file another node has indexed; alerts/src/list_fence.rs:33 has no cap, takes off only a quarter for each hunt, and sleeps in the one duty of all lists.

**It stands.** No fix has been tried.

**Test.** `known_issue_paused_node_delays_later_retro_hunts`, which is expected to fail.
