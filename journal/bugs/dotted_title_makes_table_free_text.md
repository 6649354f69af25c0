# A dotted title made a table free text

**Found by** a tester (a model).

**Showed.** With the title `client.userAgent`, keys with commas were missed and `lookup` was refused.

**Cause.** A title with the shape of a name was taken for a value.

**Fix.** Such a cell is a value only if its column holds names too. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
