# A version that a later one had replaced was taken for lost

**Found by** the check of the promises, run by a model.

**Showed.** A discoverer was cut off while an object waited. Its successor had a longer version indexed, and the object was deleted. When the first came back, it failed
the old version as "deleted before it was read", and every answer was partial.

**Cause.** Only the very same version in the ledger accounted for a waiting one.

**Fix.** So does a later one: by date, and within S3's second by size. A local file must also be the same on disk and longer, since one that is moved in keeps an old date.

**Test.** `a_waiting_version_is_not_lost_if_another_node_has_indexed_a_later_one` in `indexer/tests/indexing/vanishing.rs`.

**Left.** Of two uploads in one second, nothing in a listing says which came last. If the later is no longer, the gap is still recorded (`known_issue_version_replaced_within_its_second_is_taken_for_lost`).
