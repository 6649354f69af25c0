# An export that slid and was compressed during a restart showed and paged its lines twice

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, `app.log` grows, slides, is compressed to `app.log.1.gz` and is deleted while the node is stopped. The lines that it shared with the version in between were shown twice, for 12 of 12 logs.

**Cause.** Only an object with a kept version's very bytes waited for it, and only if one listing found both. Read first, the rotated object was never compared with the versions that came to light after it.

**Fix.** A job that finds a log from which its object may have been rotated or moved first reads that log's owed versions, however the object was found. A listing puts them in that order too, for a log that the ledger has never had.

**Test.** `an_export_that_slides_and_is_rotated_unseen_is_shown_once_on_minio`.

**Cost.** One listing of versions for each rotated or moved object.
