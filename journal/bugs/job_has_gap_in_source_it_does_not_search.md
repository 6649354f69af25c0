# A job had a gap in a source that it did not search

**Found by** a tester (a model).

**Showed.** `@source=okta ...` was partial as a job, with a gap in another source.

**Cause.** The job made gaps for the request's sources, whatever `@source` selected.

**Fix.** The request names the sources that lose lines, and the coordinator makes their gaps with all the others.

**Test.** `a_stored_answer_has_no_line_that_has_since_been_given_up` in `cli/tests/operation/jobs.rs`.
