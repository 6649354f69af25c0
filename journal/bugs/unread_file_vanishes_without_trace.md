# A denied file vanished without trace

**Showed.** Once it was deleted, its gap closed by itself.

**Cause.** Every failed file was forgotten when it went.

**Fix.** One that could never be fetched stays failed until it is dismissed or passes retention.

**Test.** `a_denied_file_that_is_deleted_unread_stays_a_gap_until_it_is_dismissed` in `indexer/tests/indexing/finding.rs`.

**Note.** A file that is deleted while it only waits still leaves no trace
(`known_issue_unread_file_vanishes_while_pending`). Nothing tells it from a temporary object, each of which would become a
lasting gap.
