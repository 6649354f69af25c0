# An object's first overwrite left a gap though it had every old line

**Found by** the reviewer of known issues (a model).

**Showed.** A JSON array that grew made answers partial for good, and paged a newer rule for its old lines.

**Cause.** With no copy, only a text that started with all the old bytes could be recognised.

**Fix.** An entry keeps the sum of its records' hashes, in eight bytes. A new version that has as many records in a row with that sum takes them. It costs one hash for each record.

A hash of each record would also tell which lines a version keeps if it drops some. At four bytes a line and 1 KB lines, that is 120 GB a day at the brief's size, for objects that are almost never overwritten. In the block table it would make a row of about 200 bytes one of 4 KB, which every hunt reads. Anywhere else it needs a new table in segments, merges and backups. That is not built, so such an overwrite is still a gap. Three tests demanded the false gap or the pages, and now demand neither.

**Test.** `a_list_that_has_grown_at_either_end_leaves_no_gap_at_an_objects_first_overwrite` in `indexer/tests/histories/rewrites.rs`.
