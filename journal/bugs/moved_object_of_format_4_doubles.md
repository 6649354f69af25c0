# An object that format 4 indexed doubled when it was moved

**Found by** the tester of the operator's tools (a model).

**How it showed.** After an upgrade, moving or joining such objects paged for every line again.

**Cause.** An object that reads as it did keeps its entry, which had neither the clue of its opening nor the sum of its records.

**Fix.** The upgrade notes both, since it reads the object anyway. One that is moved before its turn still doubles.

**Test.** `objects_whose_index_an_upgrade_has_kept_can_be_moved_and_joined` in `indexer/tests/indexing/format_4.rs`.

**Cost.** An upgrade hashes each record, and writes one more ledger row for each object.
