# An object that grew every second got a failed version although all its lines were shown

**Found by** a tester (a model).

**How it showed.** One plain object in a bucket without versions grows by a line a second for 70 s, under three nodes with no fault. All its lines are shown, but a version is listed as failed, "replaced before it was read", so answers are partial. Release builds of 0.5.0 showed it only once, under load.

**Cause.** A version that is overwritten between its listing and its first fetch is known only by its ETag. S3's is an MD5, which the start of the next version proves. The stand-in's ETags were other hashes, as under KMS, so each such race was a lasting gap.
0.5.0 has the same race: with the stand-in at S3's latency, a run of 40 writes gave three failed versions in each release. Two faults of Spoor added to it.

- Since format 7, each overwrite in a bucket without versions asked for a listing of versions between the listing and the fetch. That widened the race, which is why it showed more often.
- If the next version was overwritten too while it was asked for the proof, that failed read counted as "no", and a gap was recorded until a later search ended it.

**It is narrowed, and stands.** An overwrite no longer asks for versions where none are known, since its read tells as much. The proof goes on to the next version when one changes under it, up to eight times. The stand-in now gives objects of up to 256 KiB their MD5, as S3 does. **That change of the stand-in is what ends the gap in the case that showed it.**

A blob in Azure is now proved by its `Content-MD5`, and a JSON document by its MD5 with fewer records.

**What stands.** Under KMS, for a block blob with no MD5, or if the object is compressed, a version that no node fetched looks the same whether it grew or was replaced, and stays a gap. `an_unfetched_gzip_or_kms_object_is_a_gap_whether_it_grows_or_is_replaced_by_a_longer_one` runs both histories. To take the later version in its place would be a silent loss.

A second tester (a model) counted 2 to 7 failed versions in about 123 writes of gzip objects, and of plain ones without an MD5, both before and after the change.

**Test.** `an_object_that_grows_just_before_its_fetches_is_never_a_failed_file`. `known_issue_an_object_under_kms_that_grows_is_never_a_failed_file` is expected to fail.

**Cost.** One more HEAD request for each version that really is lost.
