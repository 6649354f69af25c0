# Indexing again recorded a trimmed log's oldest alerts twice

**Found by** the tester of changing files (a model).

**Showed.** 80 alerts of as many commits became 96.

**Cause.** A rest lists only its last 64 batches of alerts.

**Fix.** Such a list counts as incomplete, like one that has expired. A rule that has matched in the text then raises nothing more for those lines.

**Test.** `the_oldest_alerts_of_a_trimmed_log_are_not_recorded_again` in `indexer/tests/indexing/rereading.rs`.
