# Cells of several lines hid a table's header

**Found by** a tester of the latest fixes, a model.

**Showed.** In `a.log`, 8 rows with a quoted cell of four lines had no fields, and gave 0 alerts of 8.

**Cause.** The header was compared with the lines below it, most of which were parts of a cell.

**Fix.** If the lines do not agree, the rows that the quotes make are tried. They count only if no joined line is a log's or a row of its own, or if three or more are joined and all rows are as wide as the header.

**Wrong guess.** A first row that was still open counted too. A tester of the fixes, a model, showed that one stray quote in a log's second line then made the log a table, with 0 alerts of 9.

**Second fix.** Undoing that missed the header above half a row, and above one or two rows whose cells quote dated log lines. Both have the shape of a log with stray quotes, so the names must vouch for them: one is a time's and stands above times, or all are quoted. Tests: `a_header_is_known_above_half_a_row` and `a_header_is_known_above_few_rows_that_quote_a_log`.

**Tests.** `a_header_is_known_above_cells_of_many_lines` and `stray_quotes_make_no_table_of_a_log` in `records/tests/reading/mixed_files.rs`.

**Regression.** A tester of the fixes, a model, found that `start time,level,message` above one line with a stray quote then made a table of a log, with 0 alerts of 5. Half a row now counts only if no line under it has a time or fields. The cost: while the first row is half written and quotes a log, the file is read as text. Test: `a_logs_first_lines_make_no_table_of_it`.
