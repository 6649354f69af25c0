# A line end in a log's JSON key reaches the terminal through a hint

**Found by** a tester (a model).

**How it showed.** A log's JSON key holds a line end, and a search's hint suggests that key. The command line prints the line end as it is, so the log's text stands as a line of its own and passes for the search's summary, although control characters are shown as escapes (api.md, "The command line"). Control: the same text as a value is shown with an escape.

**Cause**, as far as it was traced by reading the code of 0.5.0: cli/src/output/mod.rs:30-41 splits a message into lines before it escapes; the same for file names in errors.

**Fix.** Each message about an answer, such as a hint, a warning or a gap, is one line, and a line end in it is shown as an escape.

**Test.** `a_line_end_in_a_key_that_a_hint_names_starts_no_line` in `cli/tests/end_to_end/hints.rs`.
