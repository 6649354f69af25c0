# The next period's alert swallowed a late burst

**Found by** a tester (a model), before any release had it.

**Showed.** After a change of `schedule`, a user's late burst raised no alert if that user had alerted in the following period.

**Cause.** The periods whose alerts counted as a reopened one's included the one that begins where it ends.

**Fix.** That one is left out. The alerts of the others also used up its 1,000 rows, so that a late row had no alert of its own. Now only its own do.

**Test.** `after_a_change_of_schedule_no_alert_of_a_later_time_stands_for_a_late_line` and `the_alerts_of_an_earlier_schedule_s_periods_leave_room_for_a_late_row` in `alerts/tests/alerts/scheduling.rs`.
