# Many late lines pass for a correction

**Found by** a model, during the work on `journal/overwrites.md`.

**How it showed.** A log of 60 lines is overwritten with 44 other lines whose times are spread over the same period. The 60 saved lines go, and answers are complete.

**Cause.** `has_the_period` in `pipeline/likeness.rs` takes all-new lines for a correction if they span half of the old sample and number two thirds of the old lines.

**Fix.** A text with fewer lines, none of them old, must also state the very times of half of the sample, or start in the old first instant. Edited lines keep their times, and late ones have their own.
Starting in the first instant is not enough against a version before the last, once the text has gone on past its end (`a_log_that_goes_on_past_an_earlier_one_of_its_first_instant_leaves_it`).

**Cost.** A correction that shifts every time and also drops lines stays beside the old version.

**No fix is possible** once the late lines are as many, or have the old times, as they do where every second has lines. These are the same two files:

| Old | New | Should give |
|---|---|---|
| 60 lines, one a minute | 60 other events, each 30 s later, that came late | 120 lines |
| The same | The export made anew, with other text and a clock that was mended by 30 s | 60 |

It is taken for the second, which the promise check's rewrites are. Random series meet it where a file of a few busy seconds is followed by another of those seconds.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `late_lines_all_over_the_period_of_a_log_do_not_replace_it`,
`a_correction_that_keeps_the_old_times_replaces_its_log_though_it_has_fewer_lines`, and `known_issue_as_many_late_lines_pass_for_a_correction`.
