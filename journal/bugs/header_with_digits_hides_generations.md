# A header with digits hid generations

**Found by** the tester of changing files (a model).

**Showed.** Numbered tables that moved by two paged again.

**Cause.** The clue was the first line with six digits, here the header, and a clue keeps 16 files.

**Fix.** A new text hunts its first dated record in the index.

**Test.** `generations_that_share_a_header_with_digits_are_found_when_they_move_by_two` in `indexer/tests/histories/relatives.rs`.
