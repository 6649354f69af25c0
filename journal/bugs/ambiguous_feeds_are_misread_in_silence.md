# Four ambiguous feeds were misread, three of them with exit code 0

**Found by** a tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| The first word of a `.csv` above addresses was lost | The addresses were taken for proof that it is a title | Only a title that names a kind is certain. Any other is named |
| `http://h/k drops a.exe` gave one URL with spaces, and `http://h/k` never alerted | Nothing tells such a remark from a path with spaces, and one reading was chosen | Both readings are entries, and the line is named |
| A column of victims' names gave indicators | Nothing tells it from a column such as `c2` | It is still taken, since leaving it out would lose alerts, but it is named |
| `{"status":"ok","data":null}` made `ok` an indicator | Only some shapes of empty answers were known | An object is a row only in an array, among other documents, or if it holds an indicator. Any other is left out and named |

**Cost.** More feeds exit with 3 until they are given `--column` or `--header`, which stay with the list.

**Tests.** `a_word_above_addresses_is_not_lost`, `a_remark_that_ends_in_a_files_name_does_not_hide_its_url`, `a_column_of_victims_gives_no_indicators_in_silence` and `no_empty_answer_gives_an_indicator` in `lists/tests/stored_lists/formats.rs`.
