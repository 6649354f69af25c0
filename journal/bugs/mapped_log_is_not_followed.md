# Lines written through a memory map were never indexed

**Found by** a tester of log writers and clients, a model.

**Showed.** A log was sized to 1 MiB and filled through a map, as log4j2 can. One or two of its ten lines alerted, the lag was 0, and searches were partial.

**Cause.** A version is inode, date and size. The kernel dates only the first write to a clean page.

**Fix.** Each listing looks at the zeros that follow what is indexed of such a file. If they have changed, the file is compared with the ledger's digest, and indexed again.
A text's mark now ends before a fill of zeros, so that filling is growth. Otherwise each version is a rewrite, whose lines without times alert again.

**Rejected.** Giving a version the size of its text alone would open every file at every look, and change the versions of the index's own pages, which end in zeros.

**Test.** `lines_that_fill_a_log_of_fixed_size_and_date_are_shown_and_alert_once` in `indexer/tests/indexing/live_logs.rs`.

**Cost.** An 8-byte read for each version of a plain local file that is under an hour old or a multiple of 4 KiB. One that ends in zeros takes such a read at each
listing, and is read whole once more for each version and after each restart. A map that is overwritten in the middle, like a ring, is still followed only by its date (`known_issue_ring_of_fixed_date_is_not_followed`).

**Later.** The zeros ended the last line, so half a line alerted at once, and the whole one not again. The text of an open, uncompressed file now ends before its fill
(`records/src/codec/fill.rs`), so every format holds back what it would in a log that is appended to. Such a file keeps its digest while it is unfinished. If that changes, the wait
ends and a listing offers the file anew, so the 30 s count from the last write and not from the date.
Tests: `a_mapped_log_that_is_always_seen_in_the_middle_of_a_line_alerts_for_whole_lines` and its neighbours in `streams.rs`, and `the_zeros_that_a_writer_has_yet_to_fill_change_nothing`.
It costs a read of the file each second while half a line waits.
