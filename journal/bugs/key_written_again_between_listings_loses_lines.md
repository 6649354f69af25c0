# A key that was deleted and written again between two listings went on from its old text

**Found by** a developer (a model), while mending [the converse](object_deleted_after_last_growth_doubles.md).

**How it showed.** In a bucket that keeps versions, an undated log was deleted, and a new one with the same first lines was written before any listing saw that. The repeated lines were taken for the old ones, so they were shown once and did not alert.

**Cause.** The comparison asked the ledger whether the last text had gone, and the ledger knows only what a listing has seen. An unread version was likewise passed over if the next one started with it, although a delete marker lay between.

**Fix.** The list of versions decides both, since the job has it already. A delete marker or an empty version between two versions makes them two logs, as if a listing had seen it.
S3 dates to the second, so a marker and a version of one second go by their order in its reply. By dates alone, a log that is begun in the second of its predecessor's deletion would have doubled at its first growth.

**What stands.** A bucket without versions keeps no trace of such a deletion. Nor is an upload of exactly the same bytes a new event.

**Test.** `undated_versions_go_on_from_each_other_unless_a_deletion_or_an_empty_one_is_between_on_minio` and `a_marker_is_between_two_versions_by_its_date_and_within_a_second_by_its_place`.

**Cost.** A writer that deletes a log before each upload of its growth has its lines shown again until they state two times. That was so already whenever a listing saw the deletion.
