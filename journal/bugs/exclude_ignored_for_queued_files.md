# An exclusion missed queued files

**Showed.** Files that waited in the queue when `--exclude` was set were indexed all the same.

**Cause.** Only listings applied exclusions.

**Fix.** A job checks them too, and the catalog refuses what was read before the change.

**Test.** `an_exclusion_reaches_files_that_are_queued_or_in_flight` in `indexer/tests/indexing/sources.rs`.
