# An excluded file left a gap that did not end

**Found by** a tester of the operator's tools, a model.

**Showed.** A log was indexed, excluded and then rotated. Answers that needed it were partial, and `source dismiss` refused it as still there. Excluding a cut file did not end its gap.

**Cause.** Listings do not see excluded files, and dismissing asked only whether the key exists.

**Fix.** Dismissing looks at the excluded files of a directory, and at any that is named. A listing dismisses a cut file that is excluded.

**Rejected.** Looking at them in each listing would cost a request for each excluded file, for ever.

**Test.** `the_gap_of_an_excluded_file_ends` in `indexer/tests/indexing/splitting.rs`.

**Cost.** `source dismiss` reads the whole ledger of a local source that has exclusions. A cut file stays dismissed if its exclusion is lifted.
