# The last pair kept its bracket

**Showed.** `User(name=a, role=admin)` gave `admin)`.

**Cause.** A bracket closed only the pair that it opened.

**Fix.** Open brackets are counted, and zeros at a line's end are trimmed.

**Test.** `what_closes_a_list_of_pairs_is_no_part_of_the_last` in `records/tests/reading/own_fields.rs`.
