# `fieldsummary` ignored new fields

**Found by** a tester (a model).

**Showed.** After `eval`, `parse` or `lookup` it lacked the new fields, and gave the old values of those that they hid.

**Cause.** It was given the record without its context.

**Fix.** It takes the context, which now names the line's new fields.

**Test.** `fieldsummary_has_the_new_fields_in_place_of_those_that_they_hide` in `query/tests/query/computed.rs`.
