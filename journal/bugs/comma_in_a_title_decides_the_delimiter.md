# A comma in a title decided the delimiter

**Found by** a tester (a model).

**Showed.** A sheet with semicolons and the title `Name, Vorname` got keys such as `ann;Example`.

**Cause.** The delimiter was chosen by the header alone, and a comma won a tie.

**Fix.** The header and the first rows choose it together, and a tie is reported. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
