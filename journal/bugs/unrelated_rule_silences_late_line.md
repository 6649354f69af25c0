# Saving any rule made a late line historical

**Found by** the promise checker (a model).

**How it showed.** A new line among an overwritten object's expired ones paged nobody once an unrelated rule had been saved.

**Cause.** One flag stood for the whole rule book.

**Fix.** Only rules that were saved since the old version landed count as not having met it.

**Test.** `a_new_line_among_expired_ones_pages_though_another_rule_was_saved_meanwhile` in `indexer/tests/indexing/rereading.rs`.
