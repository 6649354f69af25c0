# Dated exports with one header were indexed one at a time

**Showed.** 5,000 files `export-DATE.csv` were moved into a source beside `export.csv`. After 60 s, 3,050 were indexed. Before logs were
followed by their text, all took 0.6 s.

**Cause.** They look like generations of one log with one first line, and only one such file could start a stream in each commit.

**Fix.** Files of a batch are rivals only if the first 4 KiB of one begin the other's. The catalog compares a clue with what it had
before the commit, so it still refuses a file that has not seen another batch's.

**Test.** `many_tables_with_one_header_and_rotated_names_are_indexed_together` in `indexer/tests/indexing/streams.rs`.
