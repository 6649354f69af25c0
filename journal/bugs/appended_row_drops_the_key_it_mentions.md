# An appended row deleted the row of a key that it mentioned

**Found by** a tester (a model).

**Showed.** After a new hire's row named her manager, `in list` and `lookup` missed the manager.

**Cause.** An indicator had one entry whatever its row and role, and the appended statement replaced it.

**Fix.** An appended statement never takes the entry of an earlier one. It is stored beside it. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `appending_files_equals_adding_them_as_one_then_and_as_time_passes` in `lists/tests/stored_lists/statements.rs`.
