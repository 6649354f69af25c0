# An escaped Windows path was not decoded

**Showed.** `C:\x5CTemp\x5Ca.exe` was not found by `a.exe`.

**Cause.** A backslash after a drive's letter made a path.

**Fix.** Not if it starts an escape of a backslash.

**Test.** `an_escaped_backslash_may_follow_a_drives_letter` in `records/tests/reading/own_fields.rs`.
