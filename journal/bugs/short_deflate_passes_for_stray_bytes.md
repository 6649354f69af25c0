# Under 4 KiB of deflate after text passed for harmless bytes

**Found by** the compiler of the list of known bugs (a model).

**How it showed.** A hunt for a word in it was empty and complete.

**Cause.** Only its length told it from a client's greeting.

**Fix.** The bytes are inflated, from each of the 24 places before a line's first stray byte. If text comes out, the file may hide lines. That finds zlib too.

**Test.** `the_shortest_deflate_after_text_may_hide_lines_and_noise_does_not` in `records/tests/reading/fourth_edition.rs`.

**Cost.** About 13 short tries for each line with control bytes, in blocks that are garbled. Not measured.
