# A wrong clock deleted every alert

**Found by** the tester of the operator's tools (a model).

**How it showed.** A machine with the node and the store ran a year ahead for 15 minutes. Today's alerts expired under a retention of 90 days.

**Cause.** Alerts had their own guard, two readings of the clock two minutes apart.

**Fix.** They go by the stored retention clock, as sources do. The second reading is gone.

**Test.** `a_clock_that_node_and_store_share_expires_nothing_until_the_retention_clock_has_followed_it` in `crates/alerts/tests/alerts/expiry.rs`.
