# `sed -i` paged for a whole log again

**Found by** the tester of changing files (a model).

**Showed.** All its lines were shown twice.

**Cause.** `sedXXXXXX` was read as a new log while it was written.

**Fix.** As for [a downloaded export](downloaded_export_doubles_lines.md).

**Test.** `a_log_that_is_edited_into_another_file_alerts_once` in `indexer/tests/histories/transfers.rs`.
