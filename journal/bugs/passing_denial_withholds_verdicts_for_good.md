# A passing denial withheld verdicts for good

**Found by** the tester of alerts (a model). No release had it.

**Showed.** While a five-day-old file stayed denied, a new one was denied for a moment and then indexed. That day's `lt` verdicts never came.

**Cause.** The [wait for denied files](denied_file_gives_false_low_count.md) kept only their number and their latest time. That time could not go back until none was left.

**Fix.** That wait is undone.

**Test.** `a_denial_that_has_passed_withholds_no_verdict_while_an_old_one_lasts`.

**Cost.** None is left: [a later fix](denied_file_gives_false_low_count.md) waits for denied files without this fault.
