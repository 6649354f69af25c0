# A trimmed log repeated its lines

**How it showed.** A local log was replaced by its last lines without the very last, and new ones. The kept lines alerted again, and with copies they
were shown twice.

**Cause.** The fix of [emptied_log_out_of_order_vanishes](emptied_log_out_of_order_vanishes.md): a text that overlaps only the old one's end,
and lacks its last line, is taken for another file.

**Fix.** A local stream also keeps hashes of six pairs of lines, 1, 4, 16 and so on to 1,024 lines before the end of its last block, in 48 bytes. A text that
has one is a rewrite. A pair must be of two different lines, or repeated health checks could make the next log hide this one. So a trimming is known if it
keeps over three times as many lines as it misses.

**Tests.** `a_log_that_is_trimmed_to_its_last_lines_less_the_very_last_does_not_repeat_them` and
`equal_lines_out_of_order_do_not_make_the_next_log_a_trimmed_one` in `crates/indexer/tests/indexing/streams.rs`.
