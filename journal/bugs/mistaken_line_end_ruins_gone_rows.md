# A mistaken line end made a gone file's rows its header for good

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `--line-end cr` and back, a deleted CSV of 20 rows had no records, and one of 5,000 had 4,964.

**Cause.** [A copy with its file's whole text](mistaken_format_is_final_for_gone_files.md) could be replaced by any reading, as if that could always be undone. But what a reading takes for a header is kept only as asides.

**Fix.** A copy is never replaced by no records, and by fewer only if at most one line lies before them. It is kept otherwise.

**Test.** `no_mistaken_setting_turns_a_gone_files_records_into_a_header_for_good` in `indexer/tests/indexing/rereading.rs`.
