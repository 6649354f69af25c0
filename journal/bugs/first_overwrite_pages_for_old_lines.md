# An object's first overwrite paged for its old lines

**Found by** the reviewer of known issues (a model).

**How it showed.** A sliding export in a bucket without versions paged a newer rule for 49 old lines, and left a gap over all of them.

**Cause.** The index knew only the lines that had alerted.

**Fix.** Each block that is no copy keeps [prints](../prints.md) of its records. The new version takes equal lines on the same evidence as from a copy, and the gap spans only the others. The first try forgot the lines that a suspected cut sets aside, and the catalog refused its commit for dropping them. Files that format 4 indexed have no prints until they are indexed again.

**Test.** `a_first_overwrite_leaves_a_gap_over_only_the_lines_that_it_drops` in `indexer/tests/histories/rewrites.rs`. Five tests demanded the pages or the wide gap, and now demand neither.

**Cost.** 9.4 bytes a record.
