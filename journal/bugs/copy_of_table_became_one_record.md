# An upgrade turned the copy of a table into one record

**Found by** a tester of the fixes, a model. A deleted CSV of 3,000 rows with CR line ends, and an LF in one cell, was read again from its copy as one record, which replaced that copy.

**Cause.** The header's line end was guessed from the first block's bytes, and nothing compared the new reading with the old.

**Fix.** The block's description gives the line end. A copy stays, and its file counts as kept, if its new reading leaves anything out or has fewer records and asides than it has records.
The copies of 0.1.0 and 0.2.0 are not held to the count, as those releases cut many records into lines.

**Tests.** `a_deleted_table_with_carriage_returns_is_read_again_from_its_copy` and `the_only_copy_of_a_file_is_not_replaced_by_a_reading_with_fewer_records` in `indexer/tests/indexing/upgrades.rs`.

**Cost.** A deleted file whose lines today's reading would rightly join keeps its old reading.
