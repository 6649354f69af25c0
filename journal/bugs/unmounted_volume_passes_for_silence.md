# An unmounted volume passed for silence

**Found by** a tester (a model).

**Showed.** A bare mount point listed as empty, so its periods were judged without the lines that were written meanwhile. A missing folder held up every period instead.

**Cause.** The lag was the only test of a period, and it was waited for without end.

**Fix.** The lines reopen their periods when the volume is back. A stuck lag holds a period for a minute, or an hour if missing lines could undo its rows, and is then treated as a gap. A bare mount point still looks like an emptied folder, so a rule on silence alerts while it lasts.

**Test.** The two tests of the bugs `scheduled_rule_never_sees_a_late_line` and `one_failed_file_silences_scheduled_rules` in `alerts/tests/alerts/scheduling.rs`.
