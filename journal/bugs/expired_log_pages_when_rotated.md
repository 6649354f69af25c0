# A log that had passed its retention paged when it was rotated

**Found by** a tester of the operator's tools, a model.

**Showed.** Compressing or moving an expired local log paged for its old lines. Expired generations that were synchronised to a bucket paged again each night.
So did the expired files of a removed source, in the source around it.

**Cause.** The listing that missed the old name dropped the log's entry before the new name was traced. In a bucket, only generations that were still shown were compared.

**Fix.** An expired local log is remembered for an hour after it has gone. An object is compared with remembered generations too, and a removed source hands on its expired entries.

**Tests.** `an_expired_log_that_is_compressed_or_moved_pages_nobody` and `expired_generations_that_are_synchronised_to_a_bucket_alert_once` in `indexer/tests/indexing/archiving.rs`,
and `the_expired_files_of_a_removed_source_do_not_page_in_the_source_around_it` in `splitting.rs`.

**Cost.** Such rows stay an hour longer, and the hour starts again when discovery moves. If the new name waits longer than that, a log that never alerted can still page
(`known_issue_expired_log_pages_after_an_hour_away`).
