# Later stages were outside the budget of memory

**Found by** the tester of clients and answers (a model).

**Showed.** One query took a node with 128 MiB for searches to 2 GB.

**Cause.** `fields` copied a column for each mention, and a second aggregate had 512 MiB of its own.

**Fix.** `fields` moves each column once. A later aggregate claims what it takes beyond the first table.

**Test.** `a_column_that_is_listed_again_is_kept_once` and `a_later_aggregate_is_held_to_the_budget` in `query/tests/query/aggregates.rs`.
