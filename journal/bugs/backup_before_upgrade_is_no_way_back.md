# A backup made for an upgrade did not open in the old release

**Showed.** The new program exported the untouched index in the new format, which 0.2.0 called damaged.

**Cause.** An export is always written in the present format.

**Fix.** An index that no node of this release has led is refused, with the advice to use its own release. Writing older formats would need an encoder for each.

**Test.** `no_export_passes_for_a_backup_that_the_index_s_own_release_could_open` in `catalog/tests/catalog/backups.rs`.
