# Files page again when their inner source is removed and the outer one takes them back

**How it showed.** A file that had alerted in the inner of two nested sources paged again once that source was removed and the outer one's exclusion lifted.

**Cause.** A moved file's past is looked up in the other source's ledger, which goes with that source. To the outer source the file is new, since it landed after that was added.

**Open.** No fix was tried. Taking every file that stops being excluded for historical would silence files that no rule has seen.

**Test.** `known_issue_file_of_removed_source_pages_again` in `crates/indexer/tests/indexing/sources.rs`.
