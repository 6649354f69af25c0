# A cursor was refused within its grace once a lost segment had been rebuilt

Found by a tester of the core, a model, on 1f39d0f, and by the promise checker with `--damage-index 20`.

**Cause.** A page took any unreadable segment that was no longer live for one that had been collected.

**Fix.** The catalog keeps a retired segment's mark of damage. With that mark the page names a gap, as it does before the rebuild.

**Why a gap.** The rebuilt files have new IDs, in segments that may hold later files too, so reading them would take the page out of its snapshot. A new search is complete.

**Test.** `a_cursor_outlives_the_rebuilding_of_a_lost_segment`.
