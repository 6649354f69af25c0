# A new object that a slow clock had dated was never read

**Found by** the tester of the operator's tools (a model).

**How it showed.** No line, no alert, no gap and no lag.

**Cause.** An object's date alone made it too old for the retention.

**Fix.** An object is read whatever its date if it is known to be new: it was notified, it replaces an indexed one, the last listing lacked it, or it claims to be older than its source and the baseline lacks it.

That left a large source after a restart. Now every object past the retention gets an entry in the ledger, and a register marks when the ledger has all that the source began with. From then on a file
without an entry is new, whatever its date and whichever node finds it. The mark holds for one set of globs, since others may bring old files to light. It also ends K34 for a restart after the backfill.
The saved ranges could not serve as the mark: any setting or release voids them, and directories have none.

The first try took a source without a baseline for one that had been empty, and read 730 million old objects in the simulation.

**Test.** `a_new_object_that_a_slow_clock_dates_past_the_retention_is_read_and_pages` in `crates/indexer/tests/indexing/retention.rs`, and `misdated_object_of_a_large_source_pages_after_a_restart`.

**Cost.** A row for each object past the retention, as if it had been indexed and had expired, and a commit for each page of them.
