# Indexing again doubled a gone file's header

**Found by** the tester of the operator's tools (a model).

**Showed.** With `--format text` it was both a record and an aside.

**Cause.** The earlier asides were added unless the new reading had them as asides.

**Fix.** Nor are they if it has them as records.

**Test.** `a_gone_files_header_that_becomes_a_record_is_not_an_aside_too` in `indexer/tests/indexing/rereading.rs`.
