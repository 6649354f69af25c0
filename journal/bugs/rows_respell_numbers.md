# Rows respelt numbers

**How it showed.** `count by` showed `1.1` and `1.10` alike, and a later `where` or `distinct` took them for one.

**Cause.** Cells went through a 64-bit JSON number, on the way to the next stage too.

**Fix.** Later stages read the spelling. A field's number that JSON would respell is given as a string, as in a line's `fields`. Measures stay
numbers.

**Test.** `rows_keep_the_spelling_of_numbers` in `crates/query/tests/query/aggregates.rs`.
