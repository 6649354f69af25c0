# A longer retention did not hold for new files

**Showed.** Lines of 100 days ago that landed under a retention of 365 days were in no answer, because it had been 30.

**Cause.** The bound never moved back. It could not, since only it kept the blocks of expired files out of sight.

**Fix.** A longer setting stops expiry. A node then reads the file tables of the segments that reach below the bound, and one
commit hides the expired files and moves the bound back by the difference.

**Test.** `a_longer_retention_holds_for_new_files_and_brings_back_no_file_that_had_expired` in
`indexer/tests/indexing/sources.rs`.

**Note.** At first this [brought back expired lines](longer_retention_brings_lines_back.md) of files that lay across the old bound.
