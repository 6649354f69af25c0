# A passing denial withheld verdicts for good

**Found by** the tester of alerts (a model). No release had it.

**Showed.** While a five-day-old file stayed denied, a new one was denied for a moment and then indexed. That day's `lt` verdicts never came.

**Cause.** The [wait for denied files](denied_file_gives_false_low_count.md) kept only their number and their latest time. That time could not go back until none was left.

**Fix.** That wait is undone. An exact one needs each denied file's time in the catalog's state, which has no bound. It was not tried.

**Test.** `a_denial_that_has_passed_withholds_no_verdict_while_an_old_one_lasts`.

**Cost.** A denied file can give a false low count again.
