# An old Azure blob whose metadata changes during a backfill pages, and stays a failed file

**Found by** a tester (a model).

**How it showed.** Somebody sets the metadata of an old Azure blob while it waits in the backfill, which changes its ETag and no byte. Its lines are then all shown, yet it is also a failed file that keeps the source's answers partial for good, and its old matches page (P10, P27, P38). In the control the metadata is not set.

**Cause**, as far as it was traced by reading the code of 0.5.0: store/src/azure/listing.rs:44-57 drops Content-MD5, so indexer/src/moves/objects.rs:95-104 and the baseline (discovery/page.rs:37) know a blob only by an ETag that Set Blob Metadata changes.

**It stands.** No fix has been tried.

**Test.** `known_issue_blob_with_new_metadata_is_lost_and_pages`, which is expected to fail.
