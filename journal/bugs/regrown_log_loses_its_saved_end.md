# A regrown log loses its saved end

**Found by** a tester, a model, in a random series of 7 rounds of slides, trims, cuts and rotations over 120 local logs with copies. Three logs of five lines a second lost 4 to 8 saved lines each.

**How it showed.** A log of 40 lines is cut back to 25 and goes on. Its first new line states the same time as the old last one. The 15 saved lines go, and answers are complete.
Other seeds showed the same at the start: a log slides by less than an instant, or within its last one, and new lines of that instant make up the number.

**Cause.** `is_window` in `pipeline/likeness.rs` told a dropped end by ranges of time and by counts. One new line in the last instant reaches the old end.

**Fix.** A version is now also searched for the *times* of the sketched lines, since a correction mostly keeps them. `has_regrown` finds a cut if the last two lines are lacking,
the lacking ones lie after the kept ones, and their times have no new lines. `starts_further_on` finds a slide within the first instant if the old period has gained lines, the new first line is an old one, or the copy shows it.
A tester of the operator's tools, a model, found that one too, in an export dated by day.

**Wrong guess.** Requiring that the number of lines differ missed a log of which 4 were cut and 4 came in the same instants.

**Cost.** Some corrections now leave their old lines, or a gap without a copy: one that edits the lines of the last instant or two of a busy log, which has also gained or lost lines
(`known_issue_redacted_end_of_a_busy_log_stays`). That has the very times of a regrown log, and the loss was the worse bug;
and, without a copy, one that edits the first line of a log that has gained lines in its last instant. Each record of a version that has predecessors costs one more look into a set.

**No fix is possible** for one line. These are the same two files, and need opposite answers:

| Old | New | Should give |
|---|---|---|
| Minutes 0 to 39 | The line of minute 39 is cut off; another event of that minute and ten later ones follow | 51 lines |
| The same | The line of minute 39 is redacted; ten later ones follow | 50, without the secret |

A redaction may replace all of a line's text, so resemblance does not tell them apart. It is taken for the second.

So are late lines that have the times of the lost end (`known_issue_late_lines_after_a_cut_pass_for_a_correction`).

A tester of this fix, a model, found that one trimmed first line still went if the log then grew, or was out of order. Nothing now corrects a rest of only the first instant, and a first line that gives way to
one of another, near time was trimmed (`a_first_line_that_was_trimmed_stays_when_its_log_grows_or_is_out_of_order`).

Likewise, a log that is trimmed at both ends at once is also an export with its first and last lines removed, which by `docs/sources.md` is a correction if half are kept
(`known_issue_log_trimmed_at_both_ends_passes_for_a_correction`).

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `a_log_that_is_cut_back_and_goes_on_in_its_last_instant_keeps_its_saved_end`, `a_busy_log_that_is_cut_back_and_goes_on_keeps_its_saved_end`,
`a_busy_log_keeps_its_saved_lines_though_new_ones_of_its_last_instant_make_up_for_them`, and `known_issue_cut_last_line_passes_for_an_edited_one`.
