# A kill while a gone file was indexed again hung a thread for good

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the restart the reindex, or an upgrade, never ended on a lone node.

**Cause.** The file was a suspect, and so went to a trial process. That was told the length of the file and sent the text of its copy, and waited for the rest with its alarm off.

**Fix.** The length comes from the input that is sent.

**Test.** `a_gone_file_that_was_being_read_in_a_crash_is_indexed_again` in `indexer/tests/indexing/rereading.rs`.
