# Rows that close and open a quote took quadratic time

**Showed.** A table with 20,000 rows that end in `a","b` took 8 s to read, and half as many took 1.7 s.

**Cause.** Each such row opens a quote, which each later one closes and opens again. So each was scanned to the last.

**Fix.** A row has no more cells with line ends than its table has columns, so the scan stops there.

**Test.** `rows_that_each_close_and_open_a_quote_are_read_in_linear_time` in `records/tests/reading/client_text.rs`.
