# A negation with a large lookup crashed workers

**Found by** a tester (a model).

**Showed.** `| lookup geo ... | where country != "NL"` panicked its workers if the table had over 100,000 rows.

**Cause.** A negation made three copies of the lookup, and only the last had its chunks read.

**Fix.** There is one copy. Chunks are read for every lookup anywhere in a filter, which also serves the copies that a cluster of format 6 still sends. See [the decision](../steps-and-readings.md).

**Test.** `random_conditions_with_negations_find_what_a_plain_scan_does` in `search/tests/cluster/large_tables.rs`.

**Cost.** Until format 7 is in force, such a table counts three times against the limit of 256 MiB.
