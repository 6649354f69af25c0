# A row was taken for a new header

**Found by** a tester (a model).

**Showed.** The row `bob,network,email` was lost, and `lookup` gave null for the rows below it.

**Cause.** Any row with two known words could head a new table.

**Fix.** A table is read by `csv-core` under one header, which the start of the file settles. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
