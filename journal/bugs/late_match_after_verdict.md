# A match that came after its window's verdict was dropped

**Showed.** Of two feeds, the one that was minutes behind never raised a `max` alert.

**Cause.** A verdict of "no alert" settled the span as an alert does.

**Fix.** The window is judged again, two minutes after the late match arrived.

**Test.** `a_match_that_comes_after_its_windows_verdict_is_judged`, in `crates/alerts/tests/alerts/counting/cases.rs`.
