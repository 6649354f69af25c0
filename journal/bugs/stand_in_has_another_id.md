# A lost alert's stand-in had another ID

**Found by** the review of known issues (a model).

**How it showed.** Once a batch's object was lost, its alerts were listed and delivered under new IDs, and the old ones gave 503.

**Cause.** The IDs were only in that object.

**Fix.** The catalog keeps the IDs of a batch of up to 1,024 alerts. A million would be 16 MB in one commit, ahead of all files, so a storm's get an object in another folder, `traces/`.
A message of stand-ins has a `webhook-id` and `dedup_key` of its own, so the real one is not folded into it.

The first build put a stray byte before them. Only the real program showed it, since no test had a store with a clock. `damage.rs` now has one.

Nothing can be done if both objects are lost, or a release of format 4 wrote only the one.

**Test.** `the_stand_in_of_a_lost_alert_has_its_id` and `so_have_the_stand_ins_of_a_storm` in `crates/indexer/tests/indexing/alert_ids.rs`.

**Cost.** 16 bytes for each alert: in the ledger until it expires, or for a storm in one more object, for good. A receiver that drops every repeated ID must fetch the evidence by ID if the object comes back.
