# A log that was rotated or grew around an upgrade lost alerts, paged for old lines, or was shown twice

**Found by** a tester of the operator's tools, a model.

**How it showed.** An earlier release had indexed a log, which changed before its turn to be indexed again.

- New lines without times never alerted if older generations said the same.
- Old lines paged if a newer rule or the new reading matched them. So did every generation in an `olddir`.
- Under `--copy always` these were shown twice for good: a rotated table, a log with a new name, rotated logs that are synchronised to a bucket, and an object that grew and whose times only the new release reads.

**Cause.** Entries of earlier releases have no mark, so nothing compared them with today's text. Their recorded matches, their times and their names stood in for that,
each in some cases only.

**Fix.** Every release has stored a CRC-32 of each section of each block, taken of the decoded text. In order, these are the entry's *imprint* (`pipeline/imprint.rs`). An entry
without blocks has its digest, and any has its ETag. A file is compared with the unmarked entries that its key, its rotated name, its inode or its date lead to
(`pipeline/unmarked.rs`). If it starts with one's text, it continues that entry as it would one with a mark: the old part is judged as history, the rest pages, and the entry is
hidden by the same commit. In a bucket the entry is hidden once it is deleted or overwritten. Matches are compared by text alone only if the blocks are damaged or have expired.

**Considered.** Giving every entry a mark at the upgrade would read all logs before any new line is indexed. The digest alone is lacking in 0.2.0 and for files that grew while
they were read, and does not outlast compression.

**Tests.** `crates/indexer/tests/indexing/upgrades.rs`. With the real programs of 0.2.0 and 698e884 and the real logrotate, 192 of 192 combinations of style, copy, growth and format hold.

**Cost.** No format changes. A changed file that has unmarked relatives is read up to twice more, as far as they fit, and their blocks' descriptions are fetched once a batch.
While a local source is being indexed again, or has deleted files, a batch with a new file reads up to 20,000 of its entries, and as many deleted and kept ones.

**Limits.** Beyond those entries, a log is followed only to a rotated name. 0.2.0 kept nothing of a file that it failed, so all lines of one that grows before its turn page
(`known_issue_log_that_0_2_0_failed_pages_if_it_grows`). Its inode and size could stand in, but then a log that was emptied and filled anew would not page.
No other evidence exists: 0.2.0 leaves the same entry for any two texts of one length, so a log that grew and one that was refilled with the same bytes leave the same index and the same file.
