# A Parquet table that is copied in the order of its names shows its compacted rows twice

**Found by** a tester (a model).

**How it showed.** A table keeps two Parquet files beside their compaction. It is copied into a bucket in the order of its names, which dates the compacted file between its parts. Rows are then shown, counted and alerted twice in a complete answer. Breaks the brief's second and fourth promises. Control: the parts are copied first.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/tables.rs orders by date (line not traced).

**It stands.** No fix has been tried.

**Test.** `known_issue_copied_table_doubles_its_rows`, which is expected to fail.
