# A long cell split its row

**Showed.** Each line of a quoted cell of over 1 MiB was a row.

**Cause.** Quotes had a limit of their own.

**Fix.** They have the record's.

**Test.** `a_long_quoted_cell_stays_in_its_row` in `records/tests/reading/own_records.rs`.
