# A restored log loses its newer lines

**Found by** a tester, a model, in two logs of the random series in `regrown_log_loses_its_saved_end.md`.

**How it showed.** A log of 40 lines is cut back to 25, gains 5 later ones, and is restored to the first 40. The 5 saved lines go, and answers are complete.
They stay if the log had not been cut, or had gained more lines than the cut took.

**Cause.** `is_window` in `pipeline/likeness.rs` took a dropped end for a cut only if the new text had fewer lines in the old period. The restored lines fill the hole, so it has more.

**Fix.** A text that has the old start and stops before the times of the last two old lines is no correction, however many lines it has.

**Cost.** The last two texts are also those of a correction that dates the last two lines earlier, which used to replace its log. The old lines that it lacks now stay, or are a gap without a copy.
That is the lesser harm, since nothing is lost. One misdated last line is still corrected, so a log that gained just one line after the cut still loses it.

In the series both logs now keep their lines, but one, which lost 3, shows 7 twice. It had also been rotated and moved back. The cause of that was not traced.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `a_restored_log_keeps_the_lines_that_it_gained_after_a_cut`, `a_correction_that_dates_the_last_line_earlier_replaces_its_log`,
and for what is open `known_issue_misdated_last_lines_stay`, `known_issue_restored_log_loses_its_one_newer_line` and `known_issue_log_restored_after_rotations_doubles`.
