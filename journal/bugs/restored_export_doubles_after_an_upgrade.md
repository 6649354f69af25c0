# A restored export shows lines twice after an upgrade

**Found by** a tester of the fixes for overwritten files, a model.

**How it showed.** An earlier release copied lines 0 to 39 of an export. It slid to 10 to 49 during the upgrade, then to 20 to 59, and was then written whole: 75 lines for 65.

**Cause.** The whole text starts with that of the earlier release's entry. A version that extends an entry rewrites no other, and the latest displaced entries were only looked at as rewritten ones.
So the rest of the second version kept lines that the file had again.

**Fix.** `earlier` in `pipeline/lineage.rs` lists their copied rests in this case too. They lose just the lines that the new version has.

**Cost.** Such a version reads the rows of those rests once.

**Test** in `crates/indexer/tests/indexing/overwrites.rs`: `an_export_that_slid_across_an_upgrade_and_is_restored_whole_shows_each_line_once`.
