# An early LF joined the lines of a log that ends them with CR

**Found by** the compiler of the list of known bugs (a model).

**How it showed.** `user=ann\ruser=bob\nuser=eve\r` gave two records.

**Cause.** One LF in the head settled the line end, since [a client can write CRs](progress_bar_joins_lines.md).

**Fix.** A client cannot have the file's last byte. So CR ends lines too if CRs are the many and either end the file or go on alone for 64 KiB. The reader looks ahead up to 32 MiB.
The first try split a log of CRLF that was caught between the two bytes. So a last CR after a CRLF counts only if more CRs follow that than precede it.

What remains looks alike byte for byte: `a\rb\n` is two lines, or one with a client's CR. `--line-end` chooses.

**Test.** In `records/tests/reading/fourth_edition.rs`: `an_early_line_feed_joins_no_lines_that_end_in_returns` and `a_clients_returns_split_no_line_however_many_they_are`.

**Cost.** Up to 32 MiB of memory for such a file. A log that ends in the middle of a progress bar has a record for each update, in that version.
