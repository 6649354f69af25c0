# A storm of low rules held up a critical one that had sent before

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** After one file had tripped 120 low rules, a critical alert reached Slack in 125 s. Had it been that rule's first, it would have gone at once.

**Cause.** Rules that had never sent went before all that had, and the level only broke ties.

**Fix.** Every other turn goes to the gravest rule that is ready. Ordering by level alone would let grave storms starve the rest.

**Test.** `a_grave_rule_that_has_sent_before_passes_a_storm_of_lesser_ones`.
