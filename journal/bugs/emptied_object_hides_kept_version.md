# A kept version behind an empty object was never read

**Found by** a tester (a model).

**How it showed.** A new object was overwritten with an empty one before it was read. Its lines raised no alert, and answers said "complete".

**Cause.** Only a read told a job that the bucket keeps versions, and an empty object is never fetched. Discovery passed over keys that were present.

**Fix.** A job lists the versions of any object that it judges without fetching it. Discovery owes every listed version that has no verdict, whatever the key holds now. See [the design](../owed-versions.md).

**Test.** `a_version_behind_an_empty_one_is_read_on_minio`, `all_that_has_no_verdict_is_owed_oldest_first`.

**Cost.** One listing for each new empty object in S3.
