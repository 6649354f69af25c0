# Sound UTF-16 was taken for broken, and half a character for text

**Found by** a tester of the latest fixes, a model. The first two came with [an earlier fix](utf16_loses_step.md).

**Showed.** A row that started with a Punjabi name became records of one character. A last line with `ਮ一` in it was cut in two. Indented JSON that was seen after an odd number of bytes was judged line by line, and gave a false alert.

**Cause.** A Gurmukhi letter has the bytes of a character and a line feed. One shifted line feed was enough to show a stray byte. Half a character at the end became U+FFFD, after which no document goes on.

**Fix.** A word of such letters is no short line of UTF-8. A stray byte needs what follows it to hold more ASCII shifted than as it stands. Half a character at the end is left out.

**Cost.** `echo 0 >>` into a log of UTF-16 has the bytes of `ਰ`, and is read as that, at the start of the next line (`known_issue_one_character_line_in_utf16`).

**Tests.** `sound_utf16_whose_bytes_hold_line_feeds_is_read_as_it_is` and `half_a_character_at_the_end_is_no_text` in `records/tests/reading/appended.rs`.
