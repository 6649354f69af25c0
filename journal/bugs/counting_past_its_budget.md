# Counting missed alerts past its memory budget

**Showed.** With more groups than fit, an earlier match was forgotten and its threshold was not reached.

**Cause.** Windows lived only in the memory of one node.

**Fix.** Idle groups wait in the store. See [counting spills](../counting-spills.md).

**Test.** `crates/alerts/tests/alerts/counting/spill.rs`, and `the_same_holds_for_groups_that_are_spilled` in `model.rs` beside it.

**A full store kept the wrong groups.** Found by a second reader, a model. Once the pages were full they held the oldest groups for a day, and all later ones had
only the memory: of 150 alerts that were due, 32 came. The rule with most in the store now gives up its lowest pages for live groups that are newer, and historical groups
are the first to be spilled. So it always takes the whole 4 GiB of newer matches to push a count out. Test: `a_full_store_gives_up_its_oldest_groups_for_newer_ones`.

**What stayed open**, until [counting never forgets](../counting-never-forgets.md). Past 4 GiB in the store, or 256 MiB in one group, matches are forgotten as before, and the alarm `SpoorCountingForgets` fires
(`known_issue_counting_past_its_budget`). A round may have to read all that is spilled, so with no limit one flood would delay every
counting rule without bound.
By the [measured](../counting-spills.md) 3.7 s for about 0.45 GiB, such a round takes 35 s at the limit and 17 minutes at 128 GiB, where the directory would take 8 GB.
A fix is possible and has not been built: small pages in order of hash, merged in the background, and rounds of their own for a flooded rule.
