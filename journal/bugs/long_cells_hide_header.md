# Cells of several lines hid a table's header

**Found by** a tester of the latest fixes, a model.

**Showed.** In `a.log`, 8 rows with a quoted cell of four lines had no fields, and gave 0 alerts of 8.

**Cause.** The header was compared with the lines below it, most of which were parts of a cell.

**Fix.** If the lines do not agree, the rows that the quotes make are tried. A first row that is still open counts too.

**Tests.** `a_header_is_known_above_cells_of_many_lines` in `records/tests/reading/mixed_files.rs`.
