# A rewrite that was seen half done showed its old lines twice, and paged for them

**Found by** a tester of clients, a model.

**How it showed.** A log was copied in again in place, or an export wrote its header some seconds before its rows. Complete answers had 210 lines for 110, or
42 for 22, with 42 alerts.

**Cause.** Only the first version after a truncation was compared with the files that had stayed under its name. If that was too short to show a rewrite, later
versions only continued it. The old entry's blocks were then read from the new text, where their checksums held again.

**Fix.** Each version that grows is compared with those files. It takes the place of one without times if it is the same file on disk and has all its text. It takes the
place of one whose times it meets if it has that one's last lines, or has only now got times; it is then read once more, and judged against that one's matches.

**Considered.** Going by times alone at each version would let one stray line hide an earlier log, and destroy its copy.

**Tests.** In `crates/indexer/tests/indexing/streams.rs`: `a_log_that_is_copied_in_again_shows_each_line_once_whatever_is_seen_on_the_way`,
`an_export_that_is_seen_before_its_old_rows_are_written_again_shows_and_alerts_each_once` and `a_stray_time_in_a_growing_log_does_not_hide_the_one_before_it`.

**Cost.** In a source with gone files, one more look at the ledger for each version that grows.

**New rows first.** Such an export, seen with only some of its old rows, paged for those again. A version with new matches is now compared with the matches of each earlier file
whose times it meets, at the cost of one more read. Test: `an_export_with_its_new_rows_first_pages_for_no_old_one_however_much_of_it_is_seen`.

**Rows from the middle** were counted twice until the old first or last row came, and paged if all were of the last five minutes. Now [any two sketched lines](../overwrites.md) show them.
Tests: `a_half_seen_export_counts_no_row_twice` and `a_half_seen_export_does_not_page_for_rows_of_the_last_minutes`.

**Limit.** Lines without times page again after any rewrite, as documented (`known_issue_rewritten_file_without_times_alerts_again`).
