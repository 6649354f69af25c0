# One alert from a fast clock stopped all expiry

**Found by** the tester of the operator's tools (a model).

**How it showed.** No later alert expired for a year.

**Cause.** The walk ended at the first batch that was dated too late.

**Fix.** It steps over batches that are dated in the future. Such a batch stays until its own date has passed the retention, and holds up later ones only during that last stretch.

**Test.** `an_alert_from_a_fast_clock_keeps_no_later_one_from_expiring` in `crates/alerts/tests/alerts/expiry.rs`.
