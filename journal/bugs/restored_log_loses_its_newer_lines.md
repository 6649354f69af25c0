# A restored log loses its newer lines

**Found by** a tester, a model, in two logs of the random series in `regrown_log_loses_its_saved_end.md`.

**How it showed.** A log of 40 lines is cut back to 25, gains 5 later ones, and is restored to the first 40. The 5 saved lines go, and answers are complete.
They stay if the log had not been cut, or had gained more lines than the cut took.

**Cause.** `is_window` in `pipeline/likeness.rs` took a dropped end for a cut only if the new text had fewer lines in the old period. The restored lines fill the hole, so it has more.

**Fix.** A text that has the old start, and whose lines of the old period stop before the times of the last two old ones, is no correction, however many lines it has.
One lacking last line is enough if the text starts with an earlier version that ended before that line. Nor does later growth take the lines that stayed: a text corrects a rest only if it has a line among its times.

**Cost.** A correction that dates the last two lines earlier used to replace its log. The old lines now stay, or are a gap without a copy. No rule can serve both of these, which are the same two files:

| Old | New | Should give |
|---|---|---|
| Minutes 0 to 37, 55 and 56 | Minutes 0 to 39: the last two lines were misdated | 40 lines |
| The same | Minutes 0 to 39: a backup from before a cut, which was never indexed | 42 |

It is taken for the second, since nothing is then lost. With one such line and no known earlier version it is taken for the first, as a last line that was edited.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `a_restored_log_keeps_the_lines_that_it_gained_after_a_cut`, `a_restored_log_keeps_the_one_line_that_it_gained_after_a_cut`,
`a_restored_log_that_goes_on_keeps_the_lines_that_it_gained_after_a_cut`, `a_correction_that_dates_the_last_line_earlier_replaces_its_log`,
and for what is open `known_issue_misdated_last_lines_stay` and `known_issue_log_restored_after_rotations_doubles`.
