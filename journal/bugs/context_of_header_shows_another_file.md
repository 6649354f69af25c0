# After a rotation, the context of a header line shows the new file's lines

**Found by** a tester (a model).

**How it showed.** `context` with a line's time and text finds it after a rotation, or refuses with 410 (P13). For a hit in an aside, such as the `#Remark` of an IIS log, neither is looked at: it shows the first lines of whatever file has the name now, as complete and with no warning. Control: a record of the same file is followed to its new name.

**Cause.** The context of an aside is the start of its file, so the aside itself was never fetched or compared with the time and text that were asked for.

**Fix.** The aside is asked for by itself. If the file no longer has it, it is followed to its new name like a record, or refused.

**Test.** `the_context_of_a_header_follows_its_log_through_a_rotation`.

**Cost.** One more small search for the context of an aside.
