# A date in the prose of a JSON message was sure

**Found by** a tester of the fixes to reading (a model).

**How it showed.** `{"msg":"ann set the limit to 2020-01-01 00:00:00"}` could expire by that date.

**Cause.** Only bare lines were [weighed](date_in_prose_is_sure.md).

**Fix.** A message is weighed as the bare line is.

**Test.** `a_date_in_a_message_is_as_sure_as_in_the_bare_line`.

**Cost.** As for bare lines.
