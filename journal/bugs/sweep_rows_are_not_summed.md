# A comment or a heading among a list's rows gave a false all-clear

**Found by** the tester of fixes (a model).

**How it showed.** `--column 1` on `svc_backup|7`, `# c`, `abcd|8` exited with 1 despite a hit. So did `evil.example, c2 server` under a heading right after a table.

**Cause.** Choosing any column silenced every remark of free text, and all of a row's other cells. So each wrong guess at what a line is lost it, and each fix added a guess.

**Fix.** `query/src/sweep/account.rs` checks the reader from outside, after each line.

| Rule | Closes |
|---|---|
| A line that is no layout must have given an entry, a refusal, a report or an empty cell. Else it is named under `rows` | Any path of the reader that forgets a line |
| Without a header, a numbered cell is also searched for, as a doubt, under each other delimiter that could be the list's | A wrong guess at the delimiter, or at free text |
| Only the unbroken run of rows that starts a table has cells left out unseen | A wrong guess at where a table ends |
| Only `--column 1` leaves out the remarks of free text | A row in another delimiter below a table |

A strict CSV reader for `--column` would be shorter, but would refuse the feeds with banners and the free text that the docs allow.
The property test found one more at once: the empty first cell of `|a|7` was taken for Markdown's frame.
The `variants` tool wrote 285 forms of four lists. Title rows, a trailing comma in JSON and commas in a first cell each started a wrong table. Now only a column's number starts a table without a header, by the delimiter that all rows share.

**Test.** `every_row_is_searched_for_or_named_whatever_stands_between_the_rows` (20,000 lists) and `what_follows_a_row_or_a_table_costs_no_entry`.

**Cost.** A sweep of an untidy list exits with 3 if a log holds one of these doubts.
