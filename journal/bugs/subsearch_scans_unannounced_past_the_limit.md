# Subsearches scanned unannounced, past the limit

**Found by** a tester (a model).

**Showed.** A query with four subsearches read several times its scan limit, and showed no cost.

**Cause.** Each subsearch had the whole limit, its `scan` event was dropped, and `explain` only assumed its values.

**Fix.** A query and its subsearches share one limit, and `explain` adds their scans up. Their `scan` events lead the answer. A query may still be refused until its subsearches have run, so those events come only then.

**Test.** `subsearches_announce_their_scans_and_share_their_querys_limit` in `search/tests/cluster/limits.rs`.
