# Context showed another line's neighbours

**How it showed.** `spoor context --time` succeeded with unrelated lines, in a log with no times or from a neighbouring log.

**Cause.** Any line with a guessed time was taken to be the one meant, and so was any line of the folder with the same number and second.

**Fix.** Without the line's text its time must be equal, guessed or not, and another file must have a rotated name. If two such files disagree, it is
refused. So a line of a growing log with no times needs its `raw`, which the page sends, or no `--time`.

**Test.** `a_line_that_is_gone_is_looked_for_only_under_rotated_names` in `crates/search/tests/cluster/surroundings.rs`, and
`a_line_with_a_guessed_time_is_not_taken_for_the_one_that_replaced_it` in `crates/cli/tests/end_to_end/hints.rs`.
