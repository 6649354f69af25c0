# Guesses about headers, comments and quotes dropped a sweep's rows

**Found by** the tester of clients and answers (a model).

**Showed.** With `--column`, a hit in the list gave the all-clear. So too in `sweep_takes_row_for_comment` and `sweep_column_trusts_broken_rows`.

**Cause.** One known word started a new table without the chosen column. A row that began with `;` or `#` was a comment. A stray comma moved the value, and a stray quote swallowed rows.

**Fix.** Only a row that gives a chosen cell has others left out. A new header needs a chosen title, or nothing but titles. Where a line has two readings, the entries of the less likely one are searched for as doubts. A first try kept only the former columns' positions, and the property test showed that wider rows need the whole former table. The leads on Markdown's column numbers, `="0123"`, `1.11E+11` and objects under a chosen key went with it. Cost: a second table with no chosen column is now read as without `--column`, and its text is named. A row with a cell too few and a delimiter too many cannot be told from a sound one.

**Test.** `no_guess_about_a_header_a_comment_or_a_quote_drops_a_row` and `each_value_of_a_chosen_column_is_searched_for_or_reported` in `query/tests/query/columns.rs`.
