# A mapped log that was older than its source never paged

**Found by** the tester of the core (a model).

**Showed.** Every line written into a preallocated log after `source add` was historical.

**Cause.** `source add` noted the size, zeros included, as old text. And a file whose size and date had not changed was historical as a whole.

**Fix.** It notes the length before the zeros. Of a file with room left, only that much is historical. A source that an earlier release added keeps what that noted.

**Test.** `only_what_a_mapped_log_held_when_its_source_was_added_is_historical` in `indexer/tests/histories/relatives.rs`.
