# A large expiry went ahead without the question

**Found by** the tester of the operator's tools (a model).

**How it showed.** One line dated 2000 made 1,000 of 1,001 lines count as 3%. Lines that had expired already also counted in the whole, so nine tenths of those shown could pass for under a tenth.

**Cause.** A file's lines were taken as spread evenly over its times.

**Fix.** The share is an upper bound: all lines of the files that may lose one, among those of the files that show any. It can now ask where less than a tenth would go.

**Test.** `one_stray_time_does_not_hide_what_a_shorter_retention_would_expire` in `crates/indexer/tests/indexing/retention.rs`.
