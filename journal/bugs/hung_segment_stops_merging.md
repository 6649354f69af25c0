# One hung segment stops all merging on a small node for over seven minutes

**Found by** a tester (a model), who tried [the fix for denied segments](denied_segment_keeps_sound_ones_unmerged.md).

**How it showed.** The reads of one small segment got no reply. On a node of two cores, 80 segments were still unmerged after 420 s. Answers were right, and all was merged 25 s after the fault ended.

**Cause.** An input is set aside only once its merge has failed, and that merge holds the only slot through every timeout and retry.

**It stands.** No fix has been tried.

**Test.** `known_issue_a_hung_segment_holds_back_merges_for_under_two_minutes`, which is expected to fail.
