# Written backslashes were lost

**Showed.** `suser=CORP\robert` did not match, and `"C:\Temp\"` swallowed the next pair.

**Cause.** A value that could be unescaped was, and only that was kept.

**Fix.** The written value is a reading too. An escaped quote before a key closes a value that nothing else closes
properly.

**Test.** `a_value_is_also_what_was_written` in `records/tests/reading/own_fields.rs`.
