# An access-log line took seconds to read

**Showed.** 200 KB of `"a ` took over 6 s.

**Cause.** Each opening quote searched the rest of the line for a closing one.

**Fix.** After one has found none, the others do not look. The test first passed without the fix, since its line ended
in a quote.

**Test.** `repeated_text_is_read_in_linear_time` in `records/tests/reading/client_text.rs`.
