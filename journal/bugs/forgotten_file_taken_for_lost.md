# A file that was read and forgotten was taken for lost

**Found by** `files_that_expired_by_mistake_come_back_once_by_themselves_and_alert_once`, in about 1 run of 70 on a crowded machine.

**Showed.** An object was indexed, expired and was deleted. It then came back as "deleted before it was read", which is a gap in answers.

**Cause.** Two discoverers ran at once, and both offered the object. The second offer stayed in the queue until the entry had been forgotten,
found no object, and a forgotten entry accounted for nothing. The first guess, an outdated note of waiting files, was wrong: the failing runs
ended before a note was due. A trace of offers and outcomes showed the cause.

**Fix.** A forgotten entry accounts for an offer if it has the same content, this source read it, and it was written after the offer's version was found.

**Test.** `an_object_that_is_read_deleted_and_forgotten_while_it_is_still_on_offer_is_no_gap` in `indexer/tests/indexing/vanishing.rs`.

**Files that never alerted** left no entry when they were forgotten, so the race still made a gap of them. Asking who holds an offer cannot be exact, as a discoverer may be cut off.
So an expired object's entry now stays until the object's own date is past retention, and an offer that old is no gap. That is mostly one day more.
Local files were thought to share the fault, but their expired entries stay for good. Only a forgotten one did not account for its offer, and now does.
