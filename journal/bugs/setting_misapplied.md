# Settings were misapplied

**Showed.** `time_format` lost to other fields, `time_field` dropped its column's zone, `date_order` skipped dots, and
`format text` gave no pairs.

**Cause.** Each had a path of its own that left a step out.

**Fix.** Each takes that step.

**Test.** `settings_do_what_the_manual_says` in `records/tests/reading/own_times.rs`.
