# A Parquet object that had only grown left a false gap

**Found by** CI.

**How it showed.** `the_promises_hold_under_faults` had a lasting failed file for a skipped version, though all its rows were shown.

**Cause.** Probably that samples of a Parquet file's bytes are not found in its successor. That was not confirmed.

**Fix.** None. Gaps for overwritten objects are undone for keys that end in `.parquet`, which goes by a name. The fix is to know Parquet by its bytes, and sample its rows.

**Test.** That test, by chance only.

**Cost.** Such an object that loses rows unread leaves no gap, as before.
