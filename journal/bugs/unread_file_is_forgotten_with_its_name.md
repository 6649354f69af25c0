# A file that went unread left no gap if another took its name

**Found by** the tester of clients (a model), in three ways.

**How it showed.** While indexing stalled, logrotate dropped generations that had been listed as pending: 39 of 75 lines were found, and the answer was complete. The gap of a lost file ended when other text landed under its name. And a waiting object that was deleted as its kind was split off left a gap in neither source.

**Cause.** Unread files were kept by key, both in the discoverer and in the ledger, so the next file of that key replaced them.

**Fix.** A waiting local file that loses its name to another is looked for like one that vanished, and noted until then. If no file has its text, it gets an entry of its own beside the key's. The catalog moves a lost file's entry aside in the same way,
and [the search for moved files](renamed_object_is_a_false_gap.md) ends that gap if the new file has its bytes. What waited under a key that another source has taken is handed to that source.

A file that is rewritten by a rename also loses its name. It counts only if the name is in a rotation, or an export that is rewritten often would leave a gap for each version that was skipped.

At first a log that had waited under two names made two entries. A log that was read longer than it was found is known by its inode and birth, but only under its own name: an older test showed that under another it may hold other text. That case has no test of its own.

**Later.** That test of names [hid other losses](replaced_waiting_file_leaves_no_gap.md), and is gone.

**Test.** `indexer/tests/indexing/vanishing/ousted.rs`, and `a_waiting_file_that_is_deleted_as_its_kind_is_split_off_is_a_gap`.

**Cost.** Three walks of the folders when a log is rotated while it waits.
