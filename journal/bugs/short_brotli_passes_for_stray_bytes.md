# Under 4 KiB of Brotli after text passed for harmless bytes

**Found by** the compiler of the list of known bugs (a model).

**How it showed.** A hunt for a word in it was empty and complete.

**Cause.** Brotli has no signature, and Spoor had no decoder.

**Fix.** `brotli-decompressor` is tried wherever [deflate is](short_deflate_passes_for_stray_bytes.md). Noise can decode to words of its dictionary, so the stream must end soundly, or give 64 KiB of text.

**Test.** `the_shortest_brotli_after_text_may_hide_lines_and_noise_does_not` in `records/tests/reading/fourth_edition.rs`.

**Cost.** One more library, and up to 26 tries for each line with control bytes, in blocks that are garbled: 0.65 ms a line in a debug build. So after 2,000 tries in a block only the starts of lines are tried, up to 40,000.
None of 3,000 files with a line of random bytes was blamed.

**Stands.** A later stream inside a line is thus missed: `known_issue_brotli_inside_a_line_is_missed_after_many_garbled_lines`. No fix was tried.
