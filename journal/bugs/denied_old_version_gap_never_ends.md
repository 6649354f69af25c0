# The gap of a denied old version never ended

**Found by** the reader of the known issues, and the tester of outside services (a model).

**Showed.** The permission came, and the old lines stayed a gap. A deleted object that was refused during a reindex stayed `kept`.

**Cause.** Only listed files were tried again.

**Fix.** Old versions are asked for with the other rechecks, and [indexed without the lines that later texts show](../object-versions.md#a-permission-that-comes-late).

**Test.** `the_gap_of_a_denied_version_ends_when_it_is_allowed_and_shows_each_line_once` and `a_deleted_object_that_could_not_be_indexed_again_is_once_its_version_is_allowed` in `indexer/tests/indexing/old_versions.rs`.
