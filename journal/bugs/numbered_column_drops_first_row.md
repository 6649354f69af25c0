# An address that ends in `.1` was taken for the header of column 1

**Found by** the tester of the fixes to answers and reading (a model).

**How it showed.** `sweep --column 1` gave a complete all-clear, though a line held the list's first address. So did `--column host` for `evil.host`.

**Cause.** A column is named by the end of a dotted path, and the sum of rows accepts any header.

**Fix.** A number names only itself, and an indicator that stands alone is a title only if it is the chosen name in full.

**Test.** `an_entry_that_ends_like_the_chosen_column_is_no_header` in `query/tests/query/columns.rs`.
