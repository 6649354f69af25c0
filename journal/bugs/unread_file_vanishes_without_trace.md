# A denied file vanished without trace

**Showed.** Once it was deleted, its gap closed by itself.

**Cause.** Every failed file was forgotten when it went.

**Fix.** One that could never be fetched stays failed until it is dismissed or passes retention.

**Test.** `a_denied_file_that_is_deleted_unread_stays_a_gap_until_it_is_dismissed` in `indexer/tests/indexing/finding.rs`.

**Later.** A file that was deleted while it only waited left no trace either. It is now failed in the same way. A temporary file must not
become a lasting gap, so one is passed over if it is empty, has a draft's name, or has an *heir*: a file found since with its inode, its
ETag, or a name that rotation would give it. A local file waits one more listing for that. Any other temporary file would also have been
a gap had it been indexed in time. `an_object_that_is_deleted_while_it_waits_is_a_gap_until_it_comes_back` and
`a_local_file_that_is_deleted_while_it_waits_is_a_gap_and_one_that_is_moved_or_packed_is_not` show it.

**Limit.** What waits is held in memory, and after 3 s in a [note](../waiting-files.md). A file that is not in the note, and goes while discovery and the leader restart, is like one that came and went between two listings.

**False gaps.** The fix took two kinds of moved file for lost, and their gaps never closed. A renamed folder's files found no heirs if
those had no room in the queue, or lay in a range that only a sweep lists: a local file now waits until all has been listed and queued.
A temporary link or object had no heir if its lasting twin was found first: the twin is now looked at before the loss is recorded.
`indexer/tests/indexing/vanishing.rs` has both, and the limit as a `known_issue_` test. [A third kind](moved_log_taken_for_lost.md) came later,
and heirs by name or inode [proved wrong](neighbour_hides_lost_file.md).
