# A longer retention forgave a version that could not be listed

**Found by** a developer (a model), by reading.

**How it showed.** A version is overwritten while its bucket's versions cannot be listed, and the source's retention is made longer before that denial ends. The version was never read, and left no gap.

**Cause.** Versions past the retention are passed over with no clue, so a longer one began the record of verdicts anew.

**Fix.** Only the versions from before the shorter retention's bound are taken for judged.

**Test.** `a_version_that_could_not_be_listed_stays_owed_through_changes_of_its_source_on_minio` has this change of retention. It also passes without the fix, so the bug has not been reproduced.
