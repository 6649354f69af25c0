# A lost alert's stand-in had another ID

**Found by** the review of known issues (a model).

**How it showed.** Once a batch's object was lost, its alerts were listed and delivered under new IDs, and the old ones gave 503.

**Cause.** The IDs were only in that object.

**Fix.** The catalog keeps the IDs of a batch of up to 1,024 alerts. A message of stand-ins has a `webhook-id` and `dedup_key` of its own, so the real one is not folded into it.

**What stands.** Larger batches. A million IDs are 16 MB in one commit, ahead of all files. A second object would be lost with the first when a folder is deleted. Judging the file again needs the rule's text of that time, which is not kept.

**Test.** `the_stand_in_of_a_lost_alert_has_its_id` and `known_issue_stand_ins_of_a_storm_have_other_ids` in `crates/indexer/tests/indexing/alert_ids.rs`.

**Cost.** 16 bytes of the ledger for each alert, until it expires. A receiver that drops every repeated ID must fetch the evidence by ID if the object comes back.
