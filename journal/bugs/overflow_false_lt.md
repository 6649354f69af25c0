# An evicted window looked quiet

**Showed.** `count < 100` fired with 10 on a host that had 400,010 matches.

**Cause.** An evicted window left no trace, so the next match opened a new one.

**Fix.** The times of forgotten matches are kept, and no verdict that more matches could undo is given there. `not_judged` counts
those.

**Test.** `matches_that_did_not_fit_are_reported_and_not_taken_for_none`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** At first those times were lost with the windows' blob. The model test showed it, and a summary is now in the catalog.
