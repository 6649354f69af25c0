# A kept version of the backfill stayed a gap

**Found by** a tester (a model).

**How it showed.** An old object was deleted while it waited. The bucket kept it, yet it stayed a failed file.

**Cause.** Versions from before `source add` were never owed.

**Fix.** A version that is a gap is owed whatever its date. Its alerts are historical.

**Test.** `what_an_earlier_release_may_have_judged_is_owed_only_if_it_is_a_gap`.
