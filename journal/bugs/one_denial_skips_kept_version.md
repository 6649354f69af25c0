# One denial skipped a kept version for good

**Found by** a tester (a model).

**How it showed.** The one read of a listed version got a 403. It left no line, alert or gap.

**Cause.** A denial counted as "not kept", and the next commit moved past the version.

**Fix.** A denied version is asked for three more times, and is then a failed file. It stays owed, so it is read once it can be.

**Test.** `a_version_that_is_denied_is_a_gap_until_it_is_read_behind_its_successor_on_minio`.

**Cost.** A role that may list versions but not read them now gets a gap for each skipped version.
