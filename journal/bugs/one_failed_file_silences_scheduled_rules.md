# One failed file silenced the scheduled rules

**Found by** a tester (a model).

**Showed.** After one unreadable file, no scheduled rule of its source alerted until a person dismissed it.

**Cause.** Any gap left a period without a verdict, although missing lines can undo only some kinds of row.

**Fix.** The query's stages say whether more lines can take a row away (`rules/src/trends.rs`). If not, the rows alert at once. Otherwise they alert after ten minutes, with `unconfirmed`. The period stays owed.

**Test.** `a_gap_or_the_lag_holds_back_only_the_rows_that_it_could_undo_and_those_not_for_ever` in `alerts/tests/alerts/scheduling.rs`, and `a_row_is_kept_only_if_no_further_line_can_undo_it`.

**Cost.** A row that alerts from a partial answer shows its count so far.
