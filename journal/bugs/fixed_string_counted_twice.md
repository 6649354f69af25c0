# A Parquet value of bytes counted as two

**Found by** the tester of readers and connectors (a model).

**Showed.** One login had two countries, `5553` and `US`.

**Cause.** Its two spellings are shown as an array.

**Fix.** Parsing makes them one value and its reading. Writing another text was the other way, but then a grown file would no longer start with its old text, and deleted files would stay wrong.

**Test.** `bytes_are_one_value_in_whichever_spelling` in `records/tests/reading/parquet.rs`. In `cli/tests/end_to_end/organisation.rs`: `a_deleted_tables_rows_stay_its_records_and_its_bytes_are_found_in_each_spelling`.
