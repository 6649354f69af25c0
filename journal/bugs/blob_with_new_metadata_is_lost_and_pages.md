# An old Azure blob whose metadata changes during a backfill pages, and stays a failed file

**Found by** a tester (a model).

**How it showed.** Somebody sets the metadata of an old Azure blob while it waits in the backfill, which changes its ETag and no byte. Its lines are then all shown, yet it is also a failed file that keeps the source's answers partial for good, and its old matches page (P10, P27, P38). In the control the metadata is not set.

**Cause.** Azure's ETag names a write, and a change of metadata is one. Spoor knew nothing else of a waiting blob's bytes.

**Fix.** A version carries the blob's `Content-MD5`. That may be only its uploader's word, so the earlier version's gap is ended only by hashing the later one's bytes. The word alone keeps the blob historical, in the list of old files and in the queue. A blob without an MD5 looks like one that was replaced, and stays a gap.

**Test.** `a_waiting_blob_with_a_new_tag_is_a_gap_and_pages_only_if_its_bytes_have_changed`.

**Cost.** The list of old files has 8 more bytes for each such blob, and the blob is fetched once more.
