# A table of one column was cut as free text

**Found by** a tester (a model).

**Showed.** `Sales (EMEA)` became the key `Sales`.

**Cause.** The guesser kept no table of one column.

**Fix.** A table is read by `csv-core` under one header, which the start of the file settles. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
