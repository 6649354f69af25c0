# A window that spans two files lost its second half

**Showed.** With one file every five minutes, a `max` rule over a minute missed the large payments whose window had begun in the
file before.

**Cause.** Every verdict settled its span, and matches that fell in it later were dropped.

**Fix.** Matches are kept, only an alert mutes, and a window with a new match is judged again.

**Test.** `a_match_that_comes_after_its_windows_verdict_is_judged`, in `crates/alerts/tests/alerts/counting/cases.rs`.
