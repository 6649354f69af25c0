# `--column` dropped entries below a table

**Found by** the tester of fixes (a model).

**Showed.** Of `evil.example, other.example` below a table, only the second was searched for, and the sweep gave an all-clear.

**Cause.** A regression of 33a742bf: with chosen columns, every later line was a row.

**Fix.** No cell is left out under a heading, or in a paragraph whose first line is no row. Real rows there have their other cells searched for or named too.

**Test.** `chosen_columns_cut_no_entry_below_their_table`.
