# A search was refused after the audit log's store was back

**Found by** CI, in 2 of 150 runs of `without_the_audit_log_only_a_revocation_goes_ahead`.

**How it showed.** After 20 s of failed uploads, the first search once the store was back got 503.

**Cause.** Requests then had 2 s for their record. The pacer had fallen to two requests a second, with the stuck uploads queued ahead, so a sound store could need longer.

**Fix.** After 20 s of failures a request writes the stuck file itself, unpaced. It is refused early only if that fails, and otherwise has the full 20 s. That costs one more write for each request during a long outage.

The first idea was to wait for any upload that began later to fail or be late. But an upload is also late while it queues in the pacer, and a throttled one never fails. The first test passed without the fix, as a store in memory has no pacer.

**Test.** `after_a_long_outage_a_request_is_refused_soon_but_only_if_the_store_fails_again` in `crates/node/src/audit/mod.rs`.
