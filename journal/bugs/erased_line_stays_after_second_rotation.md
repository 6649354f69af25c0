# An erased line stayed in a scheduled alert if its log was rotated before and after it alerted

**Found by** a tester (a model).

**How it showed.** The alert was raised under `app.log.1`, and the line was erased from `app.log.2`.

**Cause.** A dismissal looked only under the file's first and present names.

**Fix.** For scheduled alerts it also looks under each number that rotation gives on the way. Doing so for all alerts erased a namesake's, which an existing test showed.

**Test.** `a_line_is_erased_whose_log_was_rotated_before_and_after_its_scheduled_alert`.
