# Versioning that was turned on later went unnoticed

**Found by** a tester (a model).

**How it showed.** After versioning was turned on, an object that came and went during a restart was never read.

**Cause.** Versions were listed only once some entry had an ID.

**Fix.** The ranges where files land are always asked, and what their listing shows is stored with the source.

**Test.** `versioning_that_is_turned_on_later_is_noticed_on_minio`.

**Cost.** One listing a minute for each polled range of an S3 bucket without versions.
