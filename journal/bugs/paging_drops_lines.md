# Paging dropped lines where two versions of a file met

**Found by** a tester of searches, a model. A log with copies was overwritten by the next, which began in the second in which it ended. Pages of 1 gave 6 of 9 lines, and were complete.

**Cause.** A line's position was its time, source, key and record. Since an overwritten version can stay searchable, two lines could share one, and the cursor passed over the second.

**Fix.** The position has the version's date and ID. For the same reason `sort` breaks its last ties by the columns shown, and a counting backtest counts equal lines of two versions twice.

**Cost.** A cursor from before the change is refused.

**Tests.** `lines_of_two_versions_in_one_second_are_all_paged_and_counted` in `cli/tests/operation/versions.rs`; `lines_that_tie_on_every_key_are_ordered_by_what_is_shown` in `query/tests/query/aggregates.rs`.
