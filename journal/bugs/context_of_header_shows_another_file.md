# After a rotation, the context of a header line shows the new file's lines

**Found by** a tester (a model).

**How it showed.** `context` with a line's time and text finds it after a rotation, or refuses with 410 (P13). For a hit in an aside, such as the `#Remark` of an IIS log, neither is looked at: it shows the first lines of whatever file has the name now, as complete and with no warning. Control: a record of the same file is followed to its new name.

**Cause**, as far as it was traced by reading the code of the time: search/src/context.rs around_in asks for records 1.. in place of the aside, so is_another never sees the line that was meant.

**It stands.** No fix has been tried.

**Test.** `known_issue_context_of_header_shows_another_file`, which is expected to fail.
