# A table with a column `pattern` lost its revoked rows

**Found by** a tester (a model).

**Showed.** The search for uses of revoked keys was complete and empty.

**Cause.** Any row with that title was taken for STIX.

**Fix.** Only the readers of STIX and MISP withdraw anything. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
