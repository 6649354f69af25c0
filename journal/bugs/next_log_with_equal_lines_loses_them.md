# New events at the start of a next log are lost if they equal earlier lines of the last one

**Found by** a tester (a model).

**How it showed.** A log is replaced by a next one that starts with two new events whose text equals earlier ones. They are taken for a trim, so they are not shown, raise no alert and leave no warning. Breaks "equal text is not a duplicate" (P2), as a listed look-alike. Control: a next log whose first events differ.

**Cause**, as far as it was traced by reading the code of 0.5.0: the table of evidence, indexer/src/pipeline/identity.

**It stands, since no fix is possible.** Spoor sees exactly what it sees of a log that was trimmed at its start. To show those lines again would double every sliding export and every trimmed log. `a_next_log_that_repeats_earlier_instants_is_taken_for_a_trimmed_one` shows that the two histories leave the same files at every look.

**Test.** `known_issue_next_log_with_equal_lines_loses_them`, which is expected to fail.
