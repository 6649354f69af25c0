# A scheduled rule with `sort` alerted again on the lines of a rotated log

**Found by** a tester (a model).

**How it showed.** Two lines of `app.log` alerted under `x | sort bytes`. The log was renamed, and a late line reopened the period, which then had five alerts for three lines. A looked-up cell that had changed did the same. A second tester found it too, as `late_line_after_rotation_alerts_rows_again`.

**Cause.** Every column of such rows was a key, and `sort` adds `@file` and `@record` by itself.

**Fix.** Where each row is a line, it is known by its `@raw`. Without that, those two columns are no keys if no row can leave the answer, since rows are paired one for one.

**What is left.** [Other rows without `@raw`](scheduled_rows_still_alert_twice.md), the looked-up cell among them.

**Test.** `a_row_is_kept_only_if_no_further_line_can_undo_it`.
