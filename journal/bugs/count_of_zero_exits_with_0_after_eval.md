# A count of zero exited with 0 after `eval`

**Found by** a tester (a model).

**Showed.** `stats count | eval ...` exited with 0 and gave no hint when nothing matched.

**Cause.** Any column that was no measure was taken for a sign of matches.

**Fix.** Columns that later stages add are passed over. If only those are left, they must all be null or 0.

**Test.** `a_count_of_nothing_is_known_whatever_is_computed_from_it` in `query/tests/query/computed.rs`.
