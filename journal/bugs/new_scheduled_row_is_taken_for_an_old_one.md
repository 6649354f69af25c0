# A scheduled rule's late line never alerted

**Found by** a tester (a model), who tried the fix that caused it.

**How it showed.** A row whose looked-up cell differed from an earlier one's was taken for it. Under `limit 1`, a line of another file that started like the earlier one was too.

**Cause.** The fixes of [sorted lines](sorted_lines_alert_again_after_rotation.md) and [finished lines](finished_line_alerts_again_in_scheduled_rule.md) assumed that no row leaves an answer. A list that changes, or a limit, takes rows away.

**Fix.** Looked-up columns are keys again, unless the row has `@raw`. A finished line must be in the same file, and the query must have no limit. So some rows [still alert twice](scheduled_rows_still_alert_twice.md), which is the side that loses nothing.

**Test.** `a_row_is_kept_only_if_no_further_line_can_undo_it` and `a_line_that_takes_anothers_place_under_a_limit_alerts_although_it_starts_alike`.
