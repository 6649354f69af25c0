# A short row after an empty line lost its cells

**Found by** a tester (a model).

**Showed.** `lookup` gave null for it.

**Cause.** A row of another width after a gap was read as free text.

**Fix.** A table is read by `csv-core` under one header, which the start of the file settles. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
