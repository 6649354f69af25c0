# A historical alert muted a live attack

**Showed.** Five old failures raised a withheld alert, and 100 live ones in the same hour paged nobody.

**Cause.** A settled span did not say what kind of alert had settled it.

**Fix.** Alerted stretches are live or historical, and a historical one mutes only historical windows.

**Test.** `a_historical_alert_mutes_no_live_match`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** Stretches that earlier versions stored do not say which they were. They are taken as live, so that nothing old pages.
