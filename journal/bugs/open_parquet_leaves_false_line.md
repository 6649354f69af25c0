# A Parquet file that was just opened left the line `PAR1`

**Found by** the tester of readers and connectors (a model).

**Showed.** It added one to every count, for good. Also, two files of one size in one object gave only the first one's rows.

**Cause.** Four bytes alone passed for text. The last footer's offsets led into the first file.

**Fix.** Those four bytes are Parquet that is cut short. A file fails if another begins between its columns and its footer.

**Test.** In `records/tests/reading/fourth_edition.rs`: `what_a_writer_has_only_begun_is_no_whole_file`. `two_files_in_one_do_not_pass_for_the_first` in `parquet.rs`.
