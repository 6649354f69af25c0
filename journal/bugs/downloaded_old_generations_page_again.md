# Downloaded old generations paged again

**Found by** the tester of changing files (a model).

**Showed.** `app.log.1.gz` came back as `app.log.2.gz.6E9cA1bF`, raised live alerts, and left a gap.

**Cause.** The two names are no namesakes, so the half download was a new log.

**Fix.** As for [a downloaded export](downloaded_export_doubles_lines.md).

**Test.** `a_generation_that_is_downloaded_again_under_its_next_number_alerts_once` in `indexer/tests/histories/transfers.rs`.
