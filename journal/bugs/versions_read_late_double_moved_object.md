# An object that grows and is moved while its versions are denied shows and pages its lines twice afterwards

**Found by** a tester (a model).

**How it showed.** An indexed object grows twice and is moved while its versions are denied (their listing, or their reads). Once the denial ends, its kept versions are read beside the moved object, so lines show and page twice in a complete answer. Breaks B2 and B4. Control: no denial.

**Cause**, as far as it was traced by reading the code of the time: a kept version that continues its key's text is indexed though the moved object was indexed first; skipped_versions.rs (if_it_lives_on) asks only for versions that stand alone (by reading).

**It stands.** No fix has been tried.

**Test.** `known_issue_versions_read_late_double_moved_object`, which is expected to fail.
