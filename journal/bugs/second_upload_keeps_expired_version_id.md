# A second upload kept the first one's version ID

**Found by** the reader of the known issues (a model).

**Showed.** Once the first version had expired and the object was deleted, its lines were a gap, though the bucket had them.

**Cause.** The same bytes changed nothing.

**Fix.** An object with an ID that is listed with a later date is indexed again, with no alerts. Amending the ledger would not do, since searches take the ID from the segment. So in a bucket with versions each such upload costs one indexing. Two uploads within one second still look like one.

At first only a later date counted, and a tester (a model) lost the lines by removing the second version. Now any other date does (`an_earlier_upload_that_is_current_again_counts_as_another`). A stale listing, or a reindex of such an object, can cost more indexings.

**Test.** `the_same_bytes_under_a_second_version_id_outlast_the_first` in `indexer/tests/indexing/old_versions.rs`.
