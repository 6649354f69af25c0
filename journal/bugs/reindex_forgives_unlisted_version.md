# A version that was overwritten while versions could not be listed is never read if its source is indexed again meanwhile, and answers are complete

**Found by** a tester (a model).

**How it showed.** An object is written twice while the listing of versions is denied. The first version stays owed and is read once the denial ends, unless the source is reindexed meanwhile: then it is never read and never alerts, and answers are complete. Breaks N14 and B4. Control: no reindex.

**Cause**, as far as it was traced by reading the code of the time: indexer/src/versions/kept.rs (clues_from) starts anew at any revision of the source (by reading).

**It stands.** No fix has been tried.

**Test.** `known_issue_reindex_forgives_unlisted_version`, which is expected to fail.
