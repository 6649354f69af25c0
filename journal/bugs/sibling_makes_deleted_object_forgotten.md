# A deleted object was forgotten for a sibling that started alike

**How it showed.** Beside `export.json`, two dated exports shared their first line. One was deleted, and at the next upload its lines vanished from
complete answers, copies included.

**Cause.** The fix of [uploaded_rotation_doubles_lines](uploaded_rotation_doubles_lines.md) took any longer generation with the same first line for
the gone one, grown.

**Fix.** Only a version of the live key can have grown. Any other needs the same text. For the live key, a longer sibling with the same
first line is read as far as the old text goes.

**Test.** `crates/indexer/tests/indexing/streams.rs`, `a_deleted_object_is_not_forgotten_for_a_sibling_that_only_starts_alike` and
`an_overwritten_log_is_not_forgotten_for_a_longer_sibling_that_only_starts_alike`.
