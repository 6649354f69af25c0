# A test on MinIO failed once in 1,700 runs, since its bucket had forgotten to keep versions

**Found by** the test `a_log_that_is_moved_after_its_last_growth_is_shown_once_on_minio`, under heavy load.

**How it showed.** A search gave all 20 lines once, and was partial: `a.gz` was `file_deleted` for the times of its first ten lines.

**Cause.** The same steps in a bucket without versions give exactly that answer, and it is the right one there. MinIO serves objects before it has loaded its buckets' settings, and a setting that is made meanwhile can be lost.
With no Spoor involved, we started MinIO, turned versioning on as soon as its buckets could be listed, and wrote an object a second later. It got no version ID in 2 of 120 starts. The failed run's bucket was not kept, so this is an inference.

**Fix.** The harness waits for `/minio/health/cluster`. With that, none of 200 starts lost the setting. Spoor itself is unchanged.

**Test.** None of its own, since the race is inside MinIO.
