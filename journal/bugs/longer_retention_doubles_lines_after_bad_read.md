# A longer retention doubled lines after one bad read

**Found by** the tester of backups, and the tester of the catalog and rebuilds (a model).

**Showed.** Lines that had expired were shown twice for good.

**Cause.** A segment that could not be read was passed over when expired files were hidden, and then proved sound.

**Fix.** The bound moves only once each such segment has been read, rebuilt or given up. Giving it up in the same commit was the other option, but would forfeit its copies if its objects were put back. So a segment that cannot be rebuilt holds the change up, under its gap, until its files are back or dismissed.

**Test.** `a_longer_retention_waits_for_a_segment_that_cannot_be_read_just_now` in `indexer/tests/indexing/passing_failures.rs`.
