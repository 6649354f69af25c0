# A wait did not cover kept versions

**Found by** a tester (a model).

**How it showed.** An object was written twice and moved. `status --wait` returned a minute before the first version's lines came.

**Cause.** Discovery dropped a deleted version while an object with its bytes waited, and with it the versions before it. A look that failed or stopped early counted as complete.

**Fix.** The version is pending like any file, and only its offer waits. A wait ends only after a whole look at the versions that began since.

**Test.** `a_wait_covers_the_versions_before_one_that_was_moved_on_minio`.

**Cost.** A wait takes a second for each 3,000 versions of its fullest range.
