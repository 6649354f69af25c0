# An order to index again missed files in flight

**Showed.** Files that were being read during `source set` and `source reindex` kept the old reading, and were never due.

**Cause.** A file is due if its commit is older than the order, but it was read before and committed after.

**Fix.** A file names the commit that it was read as of, and a source the one that last revised it. The catalog refuses an
older reading, and the file is leased again.

**Test.** `an_order_to_index_again_reaches_files_in_flight` in `indexer/tests/indexing/sources.rs`.

**Note.** Each change of a source now costs its batches in flight.
