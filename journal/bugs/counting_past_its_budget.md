# Counting missed alerts past its memory budget

**Showed.** With more groups than fit, an earlier match was forgotten and its threshold was not reached.

**Cause.** Windows lived only in the memory of one node.

**Fix.** Idle groups wait in the store. See [counting spills](../counting-spills.md).

**Test.** `crates/alerts/tests/alerts/counting/spill.rs`, and `the_same_holds_for_groups_that_are_spilled` in `model.rs` beside it.

**Still open.** Past 4 GiB in the store, or 256 MiB in one group, matches are forgotten as before, and the alarm `SpoorCountingForgets` fires
(`known_issue_counting_past_its_budget`). A round may have to read all that is spilled, so with no limit one flood would delay every
counting rule without bound.
