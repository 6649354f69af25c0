# An export paged for its expired lines with every version

**Found by** the tester of changing files (a model).

**Showed.** It held 90 days, and its source kept 30.

**Cause.** A version is paired with the rows that the index holds, and those had been dropped.

**Fix.** A line past the retention, within the times of its file's earlier text, is looked up among that text's recorded alerts. If it is not there it pages, unless rules have been saved since. The first fix made all such alerts historical, even if the text had lost no row, which a tester (a model) found. Such a version reads those alerts each time.

**Test.** `lines_that_the_retention_has_dropped_do_not_alert_again_in_the_next_version` in `indexer/tests/indexing/rereading.rs`.
