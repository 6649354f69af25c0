# In a bucket without versions, an object that grows every second can get a failed version although all its lines are shown. Answers are partial until you dismiss it. 0.5.0 seems to do this less often

**Found by** a tester (a model).

**How it showed.** One plain object in a bucket without versions grows by a line a second for 70 s, under three nodes with no fault. All its lines are shown, but a version is listed as failed, "replaced before it was read", so answers are partial. Release builds of 0.5.0 showed it only once, under load.

**Cause.** Not traced. It showed in three debug runs of three, also before 31336797, and in [one release run](../cost-of-format-7.md#an-object-that-grows) beside which 0.5.0 was clean.

**It stands.** No fix has been tried.

**Test.** `known_issue_growing_object_leaves_false_gap`, which is expected to fail.
