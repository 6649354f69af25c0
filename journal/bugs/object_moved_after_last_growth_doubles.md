# A log that was moved after its last growth showed twice

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, a log got its last lines and was moved at once. Every line showed and paged twice.

**Cause.** The moved object was read first. It was taken for a stranger, since the old key was already marked as gone. The kept version then went on with the old key's text.

**Fix.** A kept version that has overwritten another is read before the object with its bytes. Where the object is read first all the same, the delete marker's date shows that it was there before the old key went, so it takes that key's text.

**Test.** `a_log_that_is_moved_after_its_last_growth_is_shown_once_on_minio`.

**Cost.** The moved object waits for the versions before it.

That test once failed for [another reason](minio_forgets_versioning_at_its_start.md).
