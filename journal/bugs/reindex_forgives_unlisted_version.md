# A version that was overwritten while versions could not be listed is never read if its source is indexed again meanwhile, and answers are complete

**Found by** a tester (a model).

**How it showed.** An object is written twice while the listing of versions is denied. The first version stays owed and is read once the denial ends, unless the source is reindexed meanwhile: then it is never read and never alerts, and answers are complete. Breaks N14 and B4. Control: no reindex.

**Cause.** A version behind the last one that was read is owed only if it is dated after a time that is stored with its source. Every revision of the source set that time anew, also an order to index again or an unrelated setting.

**Fix.** That time now lasts until something changes that lets a version pass without a clue: a longer retention, or the way in which nested sources divide their files. Setting `--overwrites replace` deletes it in the same commit. It is also stored while the listing of versions is denied, if the bucket is known to keep them.

**What stands.** A longer retention, or a change among nested sources, still forgives such a version if it is made before the denial ends.

**Test.** `a_version_that_could_not_be_listed_stays_owed_through_changes_of_its_source_on_minio`, and for the other side `a_version_that_was_replaced_on_purpose_is_not_owed_under_later_settings_on_minio`.
