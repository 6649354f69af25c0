# A rotation after a change of format paged again

**How it showed.** Every line that had alerted did so again.

**Cause.** Only a file's own entry was checked for another reading.

**Fix.** The rotated file continues the [stream](../streams.md), whose entry says how it was read. What is only now found before
the mark is historical.

**Test.** `a_rotation_after_a_change_of_format_pages_for_nothing` in `crates/indexer/tests/indexing/streams.rs`.
