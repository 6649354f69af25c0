# Of many tables with one header, an old one doubled when it was archived

Found by a tester of the core, a model.

**How it showed.** With 17 daily CSV files, compressing the oldest into a far folder counted it twice and paged again. So did two rotations of a table with 34 generations while the node was down.

**Cause.** A far file's past was found by its first line, which all tables of a kind share, and a clue keeps 16 leads.

**Fix.** The first line that can state a time, which already guarded new files, is now left as a clue for every table, and followed.

**Test.** `the_oldest_of_many_tables_with_one_header_is_followed_into_the_archive` in `indexer/tests/indexing/archiving.rs`.

**Cost.** One more row in the ledger for a historical table, and one more lookup for a new one.
