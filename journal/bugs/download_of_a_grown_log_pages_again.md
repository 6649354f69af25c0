# A log that was downloaded again paged for its old lines

Found by a tester of the core, a model.

**How it showed.** boto3 writes `app.log.6E9cA1bF` and renames it over `app.log`. If a listing saw it, 25 matches gave 45 alerts, and answers stayed partial.

**Cause.** The temporary name is no known draft's, so it was a file of its own.

**Fix.** A file with such a name, or WinSCP's or gsutil's, waits until it has been still for 30 s if it starts like the dated file that it would replace.

**Test.** `a_longer_download_of_a_log_that_is_seen_under_its_temporary_name_alerts_once` in `indexer/tests/indexing/archiving.rs`.

**Rejected.** Skipping all such names would skip logs that end in a short hash.
