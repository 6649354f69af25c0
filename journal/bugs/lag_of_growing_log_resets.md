# The lag of a growing log started afresh

**Showed.** After a restart or `source set`, a wait of 20 s showed as 2 s.

**Cause.** The age came from the last write.

**Fix.** It comes from the version that the ledger has. After a restart that overstates it for a log that was long idle,
until it is indexed.

**Test.** `the_lag_of_a_growing_log_counts_from_its_indexed_version_after_a_restart` in `indexer/tests/indexing/finding.rs`.
