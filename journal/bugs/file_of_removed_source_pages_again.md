# Files page again when their inner source is removed and the outer one takes them back

**How it showed.** A file that had alerted in the inner of two nested sources paged again once that source was removed and the outer one's exclusion lifted.

**Cause.** A moved file's past is looked up in the other source's ledger, which goes with that source. To the outer source the file is new, since it landed after that was added.

**Fix.** `source remove` first leaves the other source a memory of each shared file, like that of a deleted one: how much of its text
was judged, and where its alerts are. Only lines that are added later page. Taking every file that stops being excluded for historical
would have silenced files that no rule has seen.

**Cost.** Removing one of two nested sources reads its ledger twice, and makes a commit for each 1,000 shared files. The memories stay in the ledger.

**Test.** `the_files_of_a_removed_source_alert_only_for_new_lines_in_the_source_around_it` in `crates/indexer/tests/indexing/sources.rs`.
