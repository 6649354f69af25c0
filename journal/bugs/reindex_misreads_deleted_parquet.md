# Indexing a deleted Parquet file again misread it

**Found by** the tester of readers and connectors (a model).

**Showed.** A row with a list became several records, and under `--format csv` the first became a header.

**Cause.** Only the file's signature said that each line is a row, and the copy has none.

**Fix.** The copy's first block says so.

**Test.** In `cli/tests/end_to_end/organisation.rs`: `a_deleted_tables_rows_stay_its_records_and_its_bytes_are_found_in_each_spelling`.
