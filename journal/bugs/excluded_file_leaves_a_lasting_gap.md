# An excluded file left a gap that did not end

**Found by** a tester of the operator's tools, a model.

**Showed.** A log was indexed, excluded and then rotated. Answers that needed it were partial, and `source dismiss` refused it as still there. Excluding a cut file did not end its gap.

**Cause.** Listings do not see excluded files, and dismissing asked only whether the key exists.

**Fix.** Dismissing looks at the excluded files of a directory, and at any that is named. A cut file is no gap while it is excluded (`excused`).

**Regressions**, found by a tester of the fixes, a model. Dismissing took any other inode for a loss, and so dropped the lines of a restored file. It now compares the digest of the indexed bytes,
and spares a file that has none unless that is shorter or named. An exclusion dismissed a cut file for good, so answers were complete once it was included again.

**Rejected.** Looking at them in each listing would cost a request for each excluded file, for ever.

**Test.** `the_gap_of_an_excluded_file_ends`, `dismissing_spares_an_excluded_file_that_was_restored` and `a_cut_file_that_is_included_again_is_a_gap_again` in `indexer/tests/indexing/splitting.rs`.

**Cost.** `source dismiss` reads the whole ledger of a local source that has exclusions. It also reads each excluded file that has another inode. A ledger entry has one more byte.
