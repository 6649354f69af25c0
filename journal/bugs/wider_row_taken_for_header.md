# A wider row is taken for the header

**Showed.** In a table of two columns, the first row with a third cell became the header. The rows above it were no records, and no column had its name.

**Cause.** Being wider than two-column notes was enough to replace them as the header.

**Fix.** The wider row must also stand above a column of times, addresses or numbers, and share no value with a row above or below it. Notes above a table of only words stay its header, which loses no row.

**Test.** `a_row_with_a_further_cell_is_no_header`, `a_wider_row_that_shares_a_value_with_others_is_no_header`.
