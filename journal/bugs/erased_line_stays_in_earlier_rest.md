# An erased line stayed in the copy of lines that were trimmed off earlier

**Found by** the tester of backups (a model).

**How it showed.** After the manual's steps for the line's own times, its bytes were still in the index area.

**Cause.** A rest keeps whole blocks, with the text of the lines that later versions took. An order went only by the times of its own lines.

**Fix.** A rest is due for any order that meets the times of its whole text, and its segments are purged too.

**Test.** `reindexing_its_time_clears_an_erased_line_from_the_copy_of_lines_that_were_trimmed_off_earlier` in `cli/tests/end_to_end/ledger.rs`.
