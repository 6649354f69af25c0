# A key's new undated log lost its first lines if it was deleted before it was read

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, an undated log is indexed and deleted. A new one starts with equal lines, is listed, and is deleted before its read. Those lines were shown once and alerted once.

**Cause.** The new log's gap took the key's entry. A version that follows a failed one went on from the text before that, whatever the listing of versions said of a deletion between them.

**Fix.** A delete marker or an empty version between the two counts there too.

**Test.** `a_new_log_that_was_a_failed_file_does_not_go_on_from_the_deleted_one_on_minio`.
