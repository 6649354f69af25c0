# Shift JIS hid the word after a character

**Found by** the reader of the known issues (a model).

**Showed.** A hunt for `mallory` in `ユーザmallory` was empty and complete.

**Cause.** A character's second byte can be a letter, which joined the word.

**Fix.** A further reading blanks those bytes. That alone failed, since the prefilter had its own test of where a word starts. Making such answers partial would have done so for every Latin-1 log. Over 4 KiB of binary data in a row, as of raw deflate, now makes answers partial; less still looks like a client's greeting.

**Test.** In `cli/tests/end_to_end/organisation.rs`: `a_word_of_ascii_is_found_after_a_character_of_two_bytes`. In `records/tests/reading/fourth_edition.rs`: `raw_deflate_after_text_may_hide_lines`.
