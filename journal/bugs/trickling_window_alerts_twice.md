# A window whose matches trickled in alerted twice

**Showed.** A `max(v) > 100` window alerted. A late match came 14 hours later and another after 28, and the same alert was recorded again.

**Cause.** A window that waits is kept for a day after its last match arrived, but its alert was forgotten a day after it was raised.

**Fix.** An alert is remembered for as long as a match in its span is.

**Test.** `a_window_whose_matches_trickle_in_for_days_alerts_once`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** The model's histories last under a day, so it could not see this. It looked for repeats only among sliding thresholds, and now does for every kind of window.
