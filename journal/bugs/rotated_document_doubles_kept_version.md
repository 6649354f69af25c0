# A rotated document doubled the records of its kept versions

**Found by** a tester (a model).

**How it showed.** A JSON document was written, grew and was rotated during a restart. Its first records showed and paged twice.

**Cause.** The rotated object was read before the kept versions, and a document's growth can be proved only under its own key.

**Fix.** The same order as for [a moved log](object_moved_after_last_growth_doubles.md).

**Test.** `a_log_that_is_moved_after_its_last_growth_is_shown_once_on_minio`.
