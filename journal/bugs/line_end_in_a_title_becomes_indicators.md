# A line end in a title made indicators of the header

**Found by** a tester (a model).

**Showed.** `UTC` became a watched indicator.

**Cause.** The header was read from one physical line.

**Fix.** A table is read by `csv-core` under one header, which the start of the file settles. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
