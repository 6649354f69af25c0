# An Azure blob that is deleted unread leaves no gap if another has the same ETag and size

**Found by** a tester (a model).

**How it showed.** Azure's ETag says when a blob was written and nothing of its bytes, so two blobs can share one. Two such blobs of one size wait, and one is deleted before it is read. Spoor takes the other for the same blob under a new name: the deleted blob's line is in no answer, and no gap or failed file says so (P130, P111, P3). The container is a stand-in. In the control each blob has its own ETag.

**Cause**, as far as it was traced by reading the code of 0.5.0: model/src/version.rs:133 (same_content is ETag and size) is used across keys by indexer/src/discovery/heirs.rs:15 and reconcile/losses.rs:376, though Azure's ETags say nothing of the bytes. Shown on a stand-in.

**It stands.** No fix has been tried.

**Test.** `known_issue_blob_with_equal_etag_is_lost_without_gap`, which is expected to fail.
