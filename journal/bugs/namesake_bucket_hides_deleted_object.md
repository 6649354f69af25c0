# If two servers have buckets of one name, a key in one can hide a deleted version of that key in the other

**Found by** a tester (a model).

**How it showed.** Two sites each have a MinIO with a bucket `logs`, and both are sources. While the link to the second site is down, it writes `app/export.json` and deletes it, and the first site then writes a key of that name. Spoor takes the first site's entry for the second's, so the kept version is never read: its lines are in no answer, raise no alert and leave no gap (N14, P3, P34). In the control the first site's key has another name.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/deleted.rs:151 (last_known walks Snapshot::nestings, which goes by URL alone, and takes the newest entry of either server); alerts/src/erasure.rs:177 pairs sources in the same way.

**Fix.** None was aimed at it. Its script passed four times of four after the versions of a file came to be owed one by one, and which change ended it has not been traced.

**Test.** Only the script `namesake_bucket_hides_deleted_object`.
