# A new query kept the old one's counts

**Showed.** After a query was narrowed, old matches completed a false alert and old alerts muted real ones.

**Cause.** The shape that windows are kept under left out what the inputs match.

**Fix.** The shape takes in each input's expression, log source and sources, and an inner rule's shape, span and bounds. The
earlier shape is still accepted, so open windows survive the upgrade.

**Test.** `a_new_query_starts_afresh`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** Filters are left out, since saving one would reset every rule of its kind.
