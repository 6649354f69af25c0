# A list's hunt never ends if a flood's newest line is in a log that keeps growing

**Found by** a tester (a model).

**How it showed.** A watched list gains an entry with a flood of old lines, the newest of which is in a log that is still being written. The flood's alert is tied to that file's version, which has been replaced by the time the count ends, so the round starts again for ever: no alert, the hunt stays `running`, and all those lines are read over and over (P164, P166). The control is the same hunt once the writer has stopped.

**Cause.** The flood's alert names its line's file, whose version came from before the count. Any refusal started the round again.

**Fix.** The line is sought on the latest ledger after the count, and a refusal for a changed file repeats only that. Floods that share a refused commit are halved, so many busy logs cannot refuse each other's for ever.

**Test.** `a_flood_alerts_after_one_count_although_its_log_has_grown_since`.

**Cost.** None.
