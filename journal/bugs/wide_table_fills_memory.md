# Finishing a wide table passed the budget

**Found by** the tester of hunts (a model).

**How it showed.** `top 1` by 61 keys took 2 GB under a budget of 512 MiB.

**Cause.** A key of one byte became a cell of 24, uncounted.

**Fix.** The budget is asked for the cells first.

**Test.** `the_cells_of_a_wide_table_are_held_to_the_budget`.

**Cost.** A table that only just fitted can be refused.
