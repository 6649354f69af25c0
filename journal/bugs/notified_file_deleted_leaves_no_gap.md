# A notified object that was already deleted left no gap

**Found by** the tester of the core (a model).

**Showed.** An object landed and was deleted while the node was down. Its notification was then acknowledged, and answers stayed complete.

**Cause.** A notification was only a hint to look at a key.

**Fix.** After that look, the discoverer is given the size, ETag and time that an event of creation states. An object that neither waits nor has an entry is stored and audited like
a file that had no room in the queue, so one that was moved is no gap. That costs one more call between nodes, and a read of the source's ledger if an object is missing and no
file with its ETag was seen just now. It starts with format 5.

A tester (a model) then found [false gaps](renamed_object_is_a_false_gap.md).

**Left.** A message for a key that has an entry already proves nothing.

**Test.** `a_created_object_that_was_deleted_unread_is_failed_and_no_other_is`.
