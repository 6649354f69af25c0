# `list()` on rows froze the node

**Found by** a tester (a model).

**Showed.** `count by name | where list(feed)` took 20 s of the threads that serve requests, so `/readyz` did not answer.

**Cause.** Each indicator was tried on each row. Whether that might run on the runtime was guessed from the query's length.

**Fix.** Rows use the indicator matcher, and their keys have no letter or digit that it could find. A table with any later stage is finished on a blocking thread.

**Test.** `a_long_list_is_sought_in_the_cells_of_rows_and_not_in_their_names` in `query/tests/query/later_stages.rs`.
