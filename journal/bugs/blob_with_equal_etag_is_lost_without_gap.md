# An Azure blob that is deleted unread leaves no gap if another has the same ETag and size

**Found by** a tester (a model).

**How it showed.** Azure's ETag says when a blob was written and nothing of its bytes, so two blobs can share one. Two such blobs of one size wait, and one is deleted before it is read. Spoor takes the other for the same blob under a new name: the deleted blob's line is in no answer, and no gap or failed file says so (P130, P111, P3). The container is a stand-in. In the control each blob has its own ETag.

**Cause.** An equal ETag and size were taken for the same bytes under any key. Azure's ETag says only when a blob was written.

**Fix.** A blob's tag counts only under its own key: among the waiting files, in the audit of those that found no room, and in the search that ends gaps. A copy in Azure never keeps its ETag, so no move is missed.

**Test.** `a_blob_with_the_etag_and_size_of_a_lost_one_does_not_end_its_gap`.
