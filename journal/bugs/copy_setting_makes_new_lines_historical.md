# After `--copy always`, new lines were historical

**How it showed.** Lines added to a log of several blocks paged nobody.

**Cause.** The old part was measured by places in the file, and a copied block has none.

**Fix.** It is measured in the text, by the stream's [mark](../streams.md).

**Test.** `lines_that_are_added_after_copies_were_switched_on_page` in `crates/indexer/tests/indexing/streams.rs`.
