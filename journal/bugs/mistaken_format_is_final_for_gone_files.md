# A mistaken format was final for gone files

**Found by** the tester of the operator's tools (a model).

**Showed.** After `--format text`, their records stayed single lines.

**Cause.** No reading with fewer records could replace a copy.

**Fix.** Any may, if the copy has exactly the mark of the file's text.

**Test.** `a_mistaken_format_can_be_taken_back_for_a_gone_file` in `indexer/tests/indexing/rereading.rs`.
