# A restore restarted the retention of alerts

**Found by** the developer of [the fix that caused it](slow_clock_expires_alerts.md) (a model).

**How it showed.** After a restore or a move, old alerts stayed for one more retention.

**Cause.** A batch must be old by the store's clock too, and that was read from its object's date.

**Fix.** A batch's summary has the store's time of its writing. Those of format 4 have none, and still go by their object.

**Test.** `a_copy_of_the_index_does_not_restart_the_retention_of_alerts` in `crates/alerts/tests/alerts/expiry.rs`.

**Cost.** Ten bytes for each batch.
