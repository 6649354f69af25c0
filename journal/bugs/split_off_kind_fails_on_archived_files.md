# Archived and dismissed files failed in a kind that was split off

**Found by** the tester of readers and connectors (a model).

**Showed.** Every answer became partial, though the index had copies. A dismissed file failed again.

**Cause.** The new source could only fetch, and the parent's listing forgot the failures that it had given up.

**Fix.** The [handover](../splits.md) replaces the new source's failure with the parent's entry, which no listing touches meanwhile. A cut file that moves by being read keeps its dismissal. Answers are partial between that failure and the handover.

**Test.** In `cli/tests/end_to_end/organisation.rs`: `a_kind_that_is_split_off_keeps_all_that_its_parent_had`.
