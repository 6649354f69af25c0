# A row of names is taken for a header

**Showed.** The row `user,group,local` under `user,group,kind` was no record, and renamed the columns below it.

**Cause.** Half the names in force were enough for a new header.

**Fix.** It must also be unable to be a row: have another width, only known names, or a name in a time's column. A table with no time that renames a column and keeps its width needs a blank line again.

**Test.** `a_row_that_holds_some_of_the_columns_names_is_a_record`.
