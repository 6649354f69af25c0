# Dismissing dropped the only copy

**Showed.** After an upgrade from 0.2.0, `source dismiss` took a deleted file for one with no copy.

**Cause.** Old entries do not say whether there is one.

**Fix.** Such an entry counts as lost only once indexing again has failed to fetch it.

**Test.** `a_deleted_file_of_an_old_release_is_not_dismissed_before_its_copy_was_looked_for` in
`indexer/tests/indexing/sources.rs`.
