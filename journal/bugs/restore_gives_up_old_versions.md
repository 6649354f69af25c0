# A restore gave up the lines of an old version

**Found by** the tester of backups (a model).

**How it showed.** An export in a bucket with versions was overwritten after the backup. After the restore its old lines were a gap for good.

**Cause.** New files go before the rebuild. The comparison needs the old version's rows, which were in a lost segment, so it took the version for one without a copy.

**Fix.** A job whose comparison meets such an entry rebuilds it from its version ID, and then compares again. Waiting for the rebuild's own order would deadlock, since that waits for the key. An entry that cannot be rebuilt holds nothing up. The successor alerts later by one read of its predecessor.

**Test.** `a_version_whose_segment_is_lost_keeps_its_lines_though_its_successor_is_read_first` in `crates/indexer/tests/indexing/old_versions.rs`.
