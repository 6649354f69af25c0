# An encoding never reached gone files

**Found by** the tester of the operator's tools (a model).

**Showed.** Their words were not found, though the index had their bytes.

**Cause.** Every copy was taken for decoded.

**Fix.** A copy that is no valid UTF-8 has not been, and gets the encoding.

**Test.** `an_encoding_reaches_a_gone_file_once_and_repeats_no_alert` in `indexer/tests/indexing/rereading.rs`.
