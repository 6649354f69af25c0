# A disabled correlation silenced its inputs

**Showed.** Saving a draft with `enabled: false` stopped the alerts of each rule that it named.

**Cause.** Linking silenced inputs before it looked at `enabled`, on purpose.

**Fix.** Only an enabled correlation silences its inputs, or makes them alert by `generate`.

**Test.** `a_disabled_correlation_does_not_silence_its_inputs`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** `a_disabled_rule_neither_alerts_nor_counts_nor_filters` asserted the silence. It now asserts that the input alerts
exactly when the correlation is disabled.
