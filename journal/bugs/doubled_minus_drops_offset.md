# A doubled minus drops the offset

**Showed.** ModSecurity's `[01/Mar/2026:05:07:00 --0500]` was read as UTC, unmarked.

**Cause.** An offset had one sign.

**Fix.** Before a closing bracket it may have two.

**Test.** `modsecuritys_doubled_minus_is_an_offset`.
