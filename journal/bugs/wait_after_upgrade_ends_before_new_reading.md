# `status --wait` ended before an upgrade had begun

**Found by** the tester of the operator's tools (a model).

**How it showed.** For 30 s after all nodes were replaced, it returned with nothing to index again, and hunts went by the old reading.

**Cause.** The order to index again comes with format 5, which starts once no older node can still be about.

**Fix.** The wait goes on while format 4 is in force and every known node knows format 5. Answers in those 30 s are still the old release's, without a warning.

**Test.** `upgrade` in `indexer/tests/indexing/format_4.rs`, which no longer waits for the format by itself.
