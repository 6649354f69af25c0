# The first word of a CSV never alerted

**Found by** a tester (a model).

**Showed.** A new list from `tools.csv`, one word a line, lost its first word with exit 0. 0.5.0 kept it.

**Cause.** The file's name made the first line a header, and nothing tells such a file from an export of one column.

**Fix.** The reply names a lone title that neither a known word nor the cells below show to be one. `list add` then prints it, unless `--header` was given, and exits with 3 if the list is watched. At first it did so for every list, which made an ordinary `user`, `ann`, `bob` fail in the script `counting_rule_with_list_misses_older_lines`.

**Test.** `a_lone_title_that_looks_like_an_entry_is_named` in `lists/tests/stored_lists/formats.rs`, and `a_first_word_that_only_the_files_name_makes_a_header_is_named` in `cli/tests/end_to_end/lists.rs`.

**Cost.** An export of one column of plain words is stored unchanged, but a watched one needs `--header` to exit with 0.
