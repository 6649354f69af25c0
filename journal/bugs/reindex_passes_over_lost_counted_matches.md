# Indexing again does not bring back lost matches that were only counted, so a later burst can be missed

**Found by** a tester (a model).

**How it showed.** The objects that hold three counted matches are lost, and the operator indexes their source again. That passes over the unchanged rule, so when two more lines complete the burst of five there is no alert. `status` says only that alerts may have been missed (B4, P40). In the control nothing is lost.

**Cause**, as far as it was traced by reading the code of 0.5.0: Indexing again passes over a rule that the file has met unchanged, and counted matches have no traces (journal/bugs/lost_alerts_hide_new_matches.md).

**It stands.** No fix has been tried.

**Test.** `known_issue_reindex_passes_over_lost_counted_matches`, which is expected to fail.
