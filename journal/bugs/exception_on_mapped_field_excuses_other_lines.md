# An exception on a mapped field excused other lines

**Found by** a tester (a model).

**Showed.** `alerts except --field ProcessId` on event 4688 left the excepted lines alerting, and excused others.

**Cause.** The value came from the line's own field, while the rule's log source takes that name for another.

**Fix.** The exception is tried on the alert's line before it is saved, and refused if that would still alert.

**Test.** `an_exception_that_would_not_excuse_its_own_line_is_refused` in `cli/tests/end_to_end/detection.rs`.
