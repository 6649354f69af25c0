# Indexing again renumbered gone lines

**Found by** the tester of changing files (a model).

**How it showed.** Records 6, 7 and 13 to 15 were cut out of a log, and `source reindex` made them 1 to 5.

**Cause.** A rest is read as a file of only its own lines.

**Fix.** The reader is given the old numbers, and ends a block wherever they skip. Blocks that share one text would have copied up to 128 KiB for each run, and fillers between the records depend on the format.

**Test.** `scattered_gone_lines_keep_their_numbers_in_any_format` in `indexer/tests/indexing/rereading.rs`.

**Cost.** One row of the block table for each run of gone lines.
