# A table with no header is read by line

**Showed.** A statement of two lines in PostgreSQL's csvlog is two records, and the columns have no names.

**Cause.** Only a header makes a file a table.

**Fix.** None. Every line is searchable as text.

**Test.** Open: `known_issue_headerless_table_is_read_by_line`.
