# A ceiling was judged while a file was pending

**Showed.** `count < 3` fired although a file with the other matches had landed in time and was known.

**Cause.** The verdict waited a fixed two minutes.

**Fix.** A verdict that more matches could undo is given as of the lag of the sources that the rule reads. `held_seconds` shows
the wait.

**Test.** `a_ceiling_waits_for_a_file_that_is_pending_and_says_so`, in `crates/alerts/tests/alerts/counting/cases.rs`.
