# Indexing again does not bring back lost matches that were only counted, so a later burst can be missed

**Found by** a tester (a model).

**How it showed.** The objects that hold three counted matches are lost, and the operator indexes their source again. That passes over the unchanged rule, so when two more lines complete the burst of five there is no alert. `status` says only that alerts may have been missed (B4, P40). In the control nothing is lost.

**Cause.** Counted matches leave no traces, so indexing again could not tell whether counting had had them, and passed over their rule.

**Fix.** It records them again, with the places of the lost batches. Counting drops each match of those batches whose line comes again. [Why](../matches-read-again.md).

**Test.** `lost_counted_matches_of_an_unchanged_rule_are_recorded_again_once` and `a_match_that_is_recorded_again_under_another_name_counts_once`.

**Cost.** A third version of the stored tally, and a variant in the stored windows, both in format 7. A window of millions of matches is scanned, and knows a line by its number, so a log that was trimmed meanwhile counts twice there.
