# A list's hunt never ends if a flood's newest line is in a log that keeps growing

**Found by** a tester (a model).

**How it showed.** A watched list gains an entry with a flood of old lines, the newest of which is in a log that is still being written. The flood's alert is tied to that file's version, which has been replaced by the time the count ends, so the round starts again for ever: no alert, the hunt stays `running`, and all those lines are read over and over (P164, P166). The control is the same hunt once the writer has stopped.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/hunting/round.rs:202-275 picks the newest line and its file from the snapshot taken before the count; catalog/src/state/decide/watched.rs:39 refuses the commit since the log has grown, and the whole round starts again.

**It stands.** No fix has been tried.

**Test.** `known_issue_flood_in_growing_log_never_ends_hunt`, which is expected to fail.
