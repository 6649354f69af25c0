# A counted file that had no room in the queue left no gap

**Found by** the reader of the known issues (a model).

**Showed.** Of 440 files that were deleted during a backfill of 440,000, those beyond the queue went without a trace.

**Cause.** They were counted, but their names were kept nowhere.

**Fix.** Their names are [stored, and checked once they are queued](../waiting-files.md#beyond-the-queue). Until they are stored, `status` marks its count as an estimate. A node that cannot read them, or the note of waiting files, says so and leaves the source to another.

**Test.** `indexer/tests/indexing/vanishing/overflow.rs`. It replaces the test in `told.rs` that demanded the limit.
