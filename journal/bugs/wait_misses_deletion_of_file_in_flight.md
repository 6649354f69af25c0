# `status --wait` left a deleted object's lines unmarked

**Found by** the promise check, in one run.

**How it showed.** An object was deleted, a wait began and returned, and the object's lines still came without `gone`.

**Cause.** Its history shows it pending at its deletion, and indexed during the wait. The wait's listing found no entry to mark, and the commit came afterwards. The first guess was a failed HEAD in confirming the deletion, but no store fault was under way.

**Fix.** If the listing of a wait lacks a file that was found before the wait began, the source is listed once more after that file is done.

**Test.** `a_wait_marks_an_object_that_was_deleted_between_its_read_and_its_commit` in `indexer/tests/indexing/discovery.rs`.

**Cost.** Such a wait makes two full listings.
