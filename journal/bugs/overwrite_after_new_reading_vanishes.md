# After a change of settings or release, an overwritten file's lines vanished

**Found by** a tester of the operator's tools and a tester of fixes, both models.

**How it showed.** After `source set` of any reading setting, or an upgrade, a key was overwritten with lines of another day or of none. A search for the old lines was
complete and empty. A copy that an earlier release had kept was destroyed too.

**Cause.** Times were compared only if one reading had given both, as another may date the same lines otherwise. And every local file of a release without marks was
taken to have been rotated.

**Fix.** Times are always compared. Under another reading, a file that has the old first or last line is still a rewrite. A local file without a mark stays unless
another name has its inode or is a later generation of its log. Such a file counts as having had times if any of its lines is older than the file's date.

**Tests.** `an_overwritten_file_stays_as_a_deleted_one_whatever_release_or_settings_read_it` in `crates/indexer/tests/indexing/copies.rs`, and
`a_file_that_is_read_in_another_zone_and_then_corrected_is_replaced` in `streams.rs`.

**Cost.** A file whose times all change with its reading, and that is rewritten at both ends or has no mark, stays beside its new version until it is dismissed.
That makes answers partial, or doubles its lines if it has a copy. Hiding it could lose them in silence.
