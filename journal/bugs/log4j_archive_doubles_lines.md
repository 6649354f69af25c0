# Log4j's archive doubled its log

**Found by** the tester of changing files (a model).

**Showed.** `app-03-01-2026-1.log.gz` was read while it was written, and paged again.

**Cause.** Under an unrelated name, only all of a gone text was evidence.

**Fix.** As for [a downloaded export](downloaded_export_doubles_lines.md). A compressed file that breaks off is no finished log, so even after the wait it stands for the start of the other text.

**Test.** `a_log_that_is_slowly_compressed_under_an_unrelated_name_alerts_once` in `indexer/tests/histories/transfers.rs`.
