# A new object that a slow clock had dated was never read

**Found by** the tester of the operator's tools (a model).

**How it showed.** No line, no alert, no gap and no lag.

**Cause.** An object's date alone made it too old for the retention.

**Fix.** An object is read whatever its date if it is known to be new: it was notified, it replaces an indexed one, the last listing lacked it, or it claims to be older than its source and the baseline lacks it. With none of those it is still skipped. Telling that apart takes a stored listing of all objects past the retention, which has not been tried.

The first try took a source without a baseline for one that had been empty, and read 730 million old objects in the simulation.

**Test.** `a_new_object_that_a_slow_clock_dates_past_the_retention_is_read_and_pages` in `crates/indexer/tests/indexing/retention.rs`, and the known issue beside it.
