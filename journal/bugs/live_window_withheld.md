# A live sequence was withheld as historical

**Showed.** When a backfill supplied the first step after the live last one, the alert went to no destination.

**Cause.** An alert took its kind from the one line that it showed.

**Fix.** A window is live if any of its matches is, and then shows a live line.

**Test.** `a_window_is_live_although_a_historical_match_completes_it`, in `crates/alerts/tests/alerts/counting/cases.rs`.
