# A notified object that was already deleted left no gap

**Found by** the tester of the core (a model).

**Showed.** An object landed and was deleted while the node was down. Its notification was then acknowledged, and answers stayed complete.

**Cause.** A notification was only a hint to look at a key.

**Fix.** After that look, the discoverer is given the size, ETag and time that an event of creation states. An object that neither waits nor has an entry is stored and audited like
a file that had no room in the queue, so one that was moved is no gap. That costs one more call between nodes, and a read of the source's ledger if an object is missing and no
file with its ETag was seen just now. It starts with format 5.

A tester (a model) then found false gaps. Hadoop's drafts, and uploads in parts from before the source, are now left out (`an_upload_in_parts_is_no_gap_if_it_was_a_draft_or_older_than_its_source`).

**Left.** Any other rename under a new ETag, or into another source, is a false gap until it is dismissed. A message with no ETag, such as CloudTrail's own, or with a key that may be spelt in two ways, proves nothing. Nor does one for a key that has an entry already.

**Test.** `a_created_object_that_was_deleted_unread_is_failed_and_no_other_is`.
