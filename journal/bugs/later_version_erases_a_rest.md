# A later version erases saved lines that it does not correct

**Found by** a tester of the fixes for overwritten files, a model, with random series of four slides, trims, cuts and corrections over busy logs with copies, some a little out of order.
Answers were complete. Of 900 logs, 54 lost lines, by three causes.

| Cause | Before | After |
|---|---|---|
| A rest goes with a later version that has nothing new for it | 25 | 1 |
| A log slides by a line or a few, and its new lines are no later than the old ones | 16 | 0 |
| A log is cut back and goes on, with new lines in or near the times that it lost | 13 | 12 |

**Causes.** A rest is judged as its whole text would be. So any later version that passed for a correction of that text, and had one line in the rest's times, erased it: 100 lines for one.
`is_window` in `pipeline/likeness.rs` took a log to have gone on only if it had a later time. `has_regrown` wanted most lacking lines to be later than all kept ones.

**Fix.** A version takes the place of a rest only if it has half as many lines in those times, and `has_news_for` in `pipeline/lineage.rs` finds that they may be new since the last version.
A log has also gone on if it has the old last line and ends in an unknown one of a near time, and it has slid if it starts at another old line of its first instant.
An end was also cut if the old period has lost as many lines as are known to be lacking, all near the cut.

A tester then found that the exception in `is_cut_short` for an end with its old times hid cuts of any length. It now holds only if one line is missing.

**Wrong guess.** That a last version which covers a rest's times has passed it over. An array that is seen up to its last instant does, and is not the start of the whole one, so its edited line stayed.

**Cost.** A correction leaves its old lines, or a gap without a copy, if it edits the first line and also reorders the first instant, or if it was seen half written and its other half
removes most lines. A grid of 384 series with ordinary corrections leaves no more old lines than before.

**Open.** New lines in the times of a cut end are what a redaction leaves too; see [regrown_log_loses_its_saved_end.md](regrown_log_loses_its_saved_end.md).
With as many new lines as were cut, the version is also a correction that dates a line anew (`known_issue_as_many_lines_after_a_cut_pass_for_a_correction`).
After a half-written version, all lines past its end are new, so the test above lets a small, older rest go (`known_issue_half_seen_correction_erases_an_end_that_was_cut_before`).
A rest would have to note which version it was parted from.

Seeds 21183 and 24142 of the model in `versions.rs` lose nothing. Each repeats only the latest line, as `known_issue_series_repeats_one_last_line` does.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `a_correction_leaves_the_saved_end_that_its_log_had_lost_before`, `a_log_that_is_out_of_order_keeps_its_saved_start_when_it_slides`,
`a_log_that_is_out_of_order_keeps_its_saved_end_when_it_is_cut_back_and_goes_on`, `a_log_that_slides_to_a_last_line_like_its_old_one_keeps_its_saved_start`,
`a_log_that_is_cut_to_two_lines_with_its_old_last_times_keeps_its_saved_end` and `a_corrected_array_that_is_first_seen_up_to_its_last_instant_replaces_the_old_one`.

**A tester of the fix** lost no line by it in 2,400 random series. Rows that are deleted from a busy export that also grows, its last two among them, stay in 30 of 30 cases, and did in 26 before
(`known_issue_deleted_rows_of_a_busy_export_stay`). In 7 of 75 series, a log that is out of order and is cut, regrows, is trimmed and is restored doubled lines. That was not traced, and may be
`known_issue_log_restored_after_rotations_doubles`.
