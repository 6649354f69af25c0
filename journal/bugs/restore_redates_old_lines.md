# A rebuild moved old lines to other times

**Found by** the tester of backups (a model).

**How it showed.** After a change of `--timezone` and a restore, a search of the lines' true hour was empty and complete.

**Cause.** A rebuild read with the present settings. The ledger has only a fingerprint of a file's own.

**Fix.** The catalog keeps replaced settings in `read-settings/` registers. A rebuild or an upgrade reads with those of the entry's fingerprint, and only a user's order applies new ones. For settings that format 4 dropped, every zone, date order and copy policy is tried against the fingerprint. If none fits and a rebuild would change the lines' count or times, they stay a gap.

**Test.** `a_rebuild_reads_with_the_settings_of_the_first_reading_and_only_an_order_applies_new_ones` in `crates/indexer/tests/indexing/rebuilding.rs`.
