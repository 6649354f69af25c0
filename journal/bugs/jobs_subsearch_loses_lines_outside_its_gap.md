# A job's subsearch lost lines outside its gap

**Found by** a tester (a model).

**Showed.** A detached search lacked today's lines, while its one gap named only the last day of a retention.

**Cause.** The job added that gap to the summary afterwards, so its subsearch never had it.

**Fix.** The request names the sources that lose lines, and the coordinator makes their gaps with all the others.

**Test.** `a_stored_answer_has_no_line_that_has_since_been_given_up` in `cli/tests/operation/jobs.rs`.
