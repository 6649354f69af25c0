# A late match looked like a quiet window

**Showed.** `count < 3` fired with 1 on a span that held 20 matches.

**Cause.** The judged matches had been dropped, so the late one stood alone.

**Fix.** They are kept, and counted with it.

**Test.** `a_late_match_is_judged_with_those_that_had_their_verdict`, in `crates/alerts/tests/alerts/counting/cases.rs`.
