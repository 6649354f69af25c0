# A `@file` that fitted nothing was an all-clear

**Found by** the tester of clients and answers (a model).

**Showed.** `@file=access.log` for `2026/03/access.log` had no hint. `explain` passed over `@file` too (`explain_ignores_file_filter`).

**Cause.** Both looked only at the filter on lines.

**Fix.** An empty answer tries each such test by itself. `explain` reports the job as it is run.

**Test.** `a_file_or_source_that_fits_nothing_gets_a_hint` and the next in `cli/tests/end_to_end/answers.rs`.
