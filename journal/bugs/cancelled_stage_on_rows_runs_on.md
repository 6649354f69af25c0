# A cancelled stage on rows ran on

**Found by** a tester (a model).

**Showed.** `where a = field(b)` on two lists of 100,000 values held a core for ten minutes after its query was cancelled.

**Cause.** Stages on rows could not be stopped, and the comparison tried every pair.

**Fix.** Each stage asks at each row whether its query has ended. Long lists are compared by sorting one, which also serves lines with long arrays.

**Test.** `each_stage_on_rows_stops_at_the_row_where_it_is_cancelled` and `two_long_lists_are_compared_without_trying_each_pair` in `query/tests/query/later_stages.rs`.
