# Folder markers stopped discovery

**Showed.** In a bucket with many markers the discoverer panicked, no new file was indexed, and old files paged.

**Cause.** Markers fill a page and are then dropped, so a full page could end exactly with its range. The split then
overwrote the next range while that was being listed.

**Fix.** A range is split only below its end.

**Test.** `a_full_page_that_ends_with_its_range_leaves_the_next_range_alone` in `indexer/src/discovery/ranges_tests.rs`.

**Note.** A test with a whole cluster and 3,000 markers passed without the fix, so it was dropped.
