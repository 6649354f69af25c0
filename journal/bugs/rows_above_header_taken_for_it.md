# Notes above a table were taken for its header

**Showed.** `Report,Logins` named the columns.

**Cause.** The first row of names won.

**Fix.** A row of two names yields to a wider one below it, or one above a column of times. A row of empty cells may
start a table.

**Test.** `notes_above_a_table_are_not_its_header` in `records/tests/reading/own_fields.rs`.
