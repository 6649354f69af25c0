# A table's columns shifted

**Showed.** Escaped quotes, a new header, two stray quotes or a space after a quote moved cells.

**Cause.** Only RFC 4180 was known, and a header only after a blank line.

**Fix.** The header's width decides between the two escapes, and against joining lines that are whole rows. A row of
half the same names is a header. Trying backslashes first split a row that was rightly quoted.

**Test.** `a_tables_columns_do_not_shift` in `records/tests/reading/own_fields.rs`.
