# An Azure blob of one instant that is restored to an earlier version shows and alerts twice

**Found by** a tester (a model).

**How it showed.** A blob with the events of one instant is overwritten, and its earlier version is restored. Azure gives it a new ETag, so its lines are shown twice in a complete answer and alert again (P2, P36; line-identity.md says that an object which is put back takes over its lines). In the control the same is done in MinIO.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/identity/earlier.rs:75: a version that is put back is known by its ETag, which Azure (and KMS) never repeats.

**It stands.** No fix has been tried.

**Test.** `known_issue_blob_that_is_put_back_shows_twice`, which is expected to fail.
