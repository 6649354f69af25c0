# Old files paged after the store answered 404

**Showed.** Under load with a gateway that answered 404, files that were there before `source add` paged.

**Cause.** Two were found by reading: one 404 for the list of old files counted as damage, and a file that was dropped and
listed again counted as new whatever the list said.

**Fix.** The list is given up only after a minute, and a file on it is always historical.

**Test.** `old_files_do_not_page_because_their_list_was_missing_for_a_moment` in `indexer/tests/indexing/finding.rs`.

**Note.** The run under load was not repeated.
