# A version that was overwritten unread was lost, though its bucket kept it

**Found by** the reviewer of known issues (a model).

**Showed.** Its lines raised nothing, and a hunt was complete without them.

**Cause.** Only the current version was ever read.

**Fix.** When a key's new version does not start with its last text, the key's versions are listed, and those between are indexed in turn. It costs one listing for each such version, and needs `s3:ListBucketVersions`. A key that was never read, or is deleted and stays so, is not listed: that would cost a request for every object.

**Test.** `versions_that_were_overwritten_unread_are_indexed_in_turn_on_minio` in `cli/tests/end_to_end/buckets/versioned.rs`.
