# Written backslashes were lost

**Showed.** `suser=CORP\robert` did not match, and `"C:\Temp\"` swallowed the next pair.

**Cause.** A value that could be unescaped was, and only that was kept.

**Fix.** The written value is a reading too. An escaped quote before a key closes a value that nothing else closes
properly.

**Test.** `a_value_is_also_what_was_written` in `records/tests/reading/own_fields.rs`.

**Regression.** A tester of clients and their logs, a model, found that `C:\\Windows` in RFC 5424 or in pairs then met Sigma's test for a
server's path, and paged. Two backslashes after a drive or inside a path now show that the writer escapes, and the written value is no reading.
The cost: a writer that escapes nothing loses that reading for a value that has such a pair and no other backslash but escapes.
Test: `a_path_that_is_plainly_escaped_is_not_also_a_servers`.
