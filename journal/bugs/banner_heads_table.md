# A start-up line with a comma made a log a table

**Found by** a tester of clients and their logs, a model.

**Showed.** Under `Server started, listening on port 8080`, 50 lines with a comma gave 0 of 50 alerts.

**Cause.** Any cell that was no plain word counted as evidence for a header, and only the header was tested for being a log line.

**Fix.** In a file not named as a table, a line is no header if the delimiter is the decimal mark of the times below it, if the rows are log lines, or if it is a sentence. A column of times, addresses or numbers outweighs the last two, and a name of a time the first.

**Wrong guess.** The existing test for a column of times takes any cell that starts with one, so syslog lines passed it.

**Regression.** A tester of the fixes, a model, found that a table lost its header if any cell held `10:07:00,200 OK`. Now only a time in the first, unquoted cell counts, and not under three or more names that every row fits. Nor does a capital make such names a sentence, as in `User, action, file`. Test: `a_table_may_hold_a_time_with_a_comma_after_it`.

**Second regression.** The same kind of tester found that `Starting up, please wait, loading` then headed Python's `10:07:00,123 - Login failed, user=root`, with 0 alerts of 6. Rows that part a time no longer count as fitting if most have an unquoted comma with a space after it. The cost is the header of a table that mixes both kinds of comma so, unless its first name is a time's. Test: `the_comma_of_a_time_and_that_of_a_sentence_make_no_table`.

**Quoted commas.** The same kind of tester found that a banner still headed dated lines with `msg="failed, again"`. A comma that parts a text in quotes now counts as prose too. Test: `a_banner_heads_no_lines_that_quote_a_comma`.

**Undated lines.** A banner over undated lines with as many commas has the shape of `User, action, file` over its rows, and taking a capital for a sentence, as f3082ea did, cost that table its header. Such a file is now read as both: it has its columns, and its rows' pairs under other names. The banner stays a header, which is found but does not alert. Tests: `undated_lines_under_a_banner_keep_their_pairs` and `a_table_that_may_be_a_log_has_its_columns_and_its_pairs`.

**Tests.** `a_banner_with_a_comma_heads_no_table` and, against overreach, `a_table_whose_rows_resemble_log_lines_keeps_its_columns`, in `records/tests/reading/mixed_files.rs`.

**Tried and undone.** Taking the first line for a banner if the lines under it start with a level and have pairs. A tester of the fixes, a model, showed a table of that very shape, which lost its columns in every row.
Test: `a_table_whose_first_column_starts_with_a_level_keeps_its_header`.

**Open.** That the banner over undated lines does not alert: `known_issue_banner_over_undated_lines_is_no_record`. Making it a record would count the header of each such table as a row.
