# An object that grew while it moved to an inner source had its matches recorded again

**Found by** a tester of the operator's tools, a model.

**How it showed.** After `source set --exclude`, an upload with a sixth line and `source add`, there were 11 alerts for 6 lines.

**Cause.** The other source's entry counted only for the same version, or for growth that a directory's ETag shows.

**Fix.** An object's first version in its new source is compared with the matches of its key in the old one, as any rewritten object is.

**Test.** `an_object_that_grows_while_it_moves_to_an_inner_source_alerts_only_for_its_new_lines` in `crates/indexer/tests/indexing/upgrades.rs`.

**Cost.** Those matches are read once.
