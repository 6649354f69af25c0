# An expired log of 0.2.0 paged again

**Found by** the tester of the core (a model).

**Showed.** At its next line, all its old matches paged.

**Cause.** Its entry was known only by its rows, which were gone.

**Fix.** As for [an export past the retention](export_past_retention_pages_each_time.md). Such an entry has no times, so all before the bound count.

**Test.** `lines_that_the_retention_has_dropped_do_not_alert_again_in_the_next_version` in `indexer/tests/indexing/rereading.rs`.
