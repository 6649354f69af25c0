# A table with no header is read by line

**Showed.** A statement of two lines in PostgreSQL's csvlog is two records, and the columns have no names.

**Cause.** Only a header makes a file a table.

**Fix.** A file whose first rows are equally wide is framed by CSV's quotes, and lines are joined only into a row of that width.
The rows are still read as text, and the file's warning says so where it looks like a table.

**Wrong guesses.** The width alone is not enough. In a log such as `time|INFO|text`, whose writer escapes nothing, a client's open
quote swallowed all rows up to its next. So no line is joined that starts like a row, nor one in the middle that is as wide as a row.

**Test.** `a_quoted_line_end_stays_in_its_row_in_a_table_with_no_header` and `an_open_quote_swallows_no_row_of_a_table_with_no_header` in `records/tests/reading/look_alikes.rs`.
