# A backfill held up a live window

**Showed.** While older lines kept arriving, a `max` rule never judged the newest window.

**Cause.** Judging stopped at the first window that was not due.

**Fix.** Each window is judged when it is due.

**Test.** `older_lines_that_keep_coming_hold_up_no_newer_window`, in `crates/alerts/tests/alerts/counting/cases.rs`.
