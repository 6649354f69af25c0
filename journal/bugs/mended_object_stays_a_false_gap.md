# A late notification of a broken upload made a lasting gap

**Found by** a tester (a model).

**How it showed.** An object failed, was uploaded whole and was indexed. The first upload's notification then came again, and became a failed file for good.

**Cause.** Only an entry whose lines another version took left a clue that it had been read.

**Fix.** The catalog leaves the clue whenever the entry of a fetched version ends, whatever its outcome. A version that was never fetched leaves none, so its gap stays.

**Test.** `a_late_notification_of_a_version_that_failed_and_was_mended_makes_no_gap`.

**Cost.** One small row for each overwritten version, and two if it has an ID. An object that is written once leaves none.
