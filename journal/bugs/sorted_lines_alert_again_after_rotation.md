# A scheduled rule with `sort` alerted again on the lines of a rotated log

**Found by** a tester (a model).

**How it showed.** Two lines of `app.log` alerted under `x | sort bytes`. The log was renamed, and a late line reopened the period, which then had five alerts for three lines. A looked-up cell that had changed did the same. A second tester found it too, as `late_line_after_rotation_alerts_rows_again`.

**Cause.** Every column of such rows was a key, and `sort` adds `@file` and `@record` by itself.

**Fix.** Where each row is a line, those two and the looked-up columns are no keys. Rows are paired one for one, so that loses nothing while no row can leave the answer, or while the row has `@raw`. Otherwise they stay keys.

**What is left.** A rule whose `fields` are edited alerts again on the rows of a period that is then reopened. That is the side that loses nothing.

**Test.** `a_row_is_kept_only_if_no_further_line_can_undo_it`.
