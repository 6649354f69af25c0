# A page of a collected snapshot was partial, not refused

**Showed.** Simulation seeds 7101093, 7200278 and 7200379 failed with `part of the index is gone` on a cursor's page. In the first the node was paused for 25 s, and in
the others its store requests stalled.

**Cause.** A cursor was checked only when its page began. The collector may have decided before it heard of the page's pin, or the pin may lapse. The gap's reason promised a rebuild that never comes.

**Fix.** A page that meets a collected segment is refused as expired.

**Test.** `a_page_whose_segments_are_collected_under_it_is_refused` in `search/tests/cluster/snapshots.rs`. The simulation demands it of every page; the three seeds deal other faults now.

**Guessed wrongly.** That a refusal could come at any time. After the first progress it ended the answer with nothing, in 3 of about 2,200 seeds. It is now an error event there.
