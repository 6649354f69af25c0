# An object's first overwrite left a gap though it had every old line

**Found by** the reviewer of known issues (a model).

**Showed.** A JSON array that grew made answers partial for good, and paged a newer rule for its old lines.

**Cause.** With no copy, only a text that started with all the old bytes could be recognised.

**Fix.** An entry keeps the sum of its records' hashes, in eight bytes. A new version that has as many records in a row with that sum takes them. It costs one hash for each record.

A version that drops some lines needs [a hash of each record](../prints.md). Three tests demanded the false gap or the pages, and now demand neither.

**Test.** `a_list_that_has_grown_at_either_end_leaves_no_gap_at_an_objects_first_overwrite` in `indexer/tests/histories/rewrites.rs`.
