# A log that was downloaded again paged for its old lines

Found by a tester of the core, a model.

**How it showed.** boto3 writes `app.log.6E9cA1bF` and renames it over `app.log`. If a listing saw it, 25 matches gave 45 alerts, and answers stayed partial.

**Cause.** The temporary name is no known draft's, so it was a file of its own.

**Fix.** A file with such a name, or WinSCP's or gsutil's, waits until it has been still for 30 s if it starts like the dated file that it would replace.

**Test.** `a_longer_download_of_a_log_that_is_seen_under_its_temporary_name_alerts_once` in `indexer/tests/indexing/archiving.rs`.

**Rejected.** Skipping all such names would skip logs that end in a short hash.

**A tester of the fix** found that the wait ran from the first sight of the file, so a download or compression of over 30 s still doubled. Each new version now waits anew
(`a_download_that_goes_on_for_longer_than_the_patience_still_waits`). So that no log waits for ever, a download may take 15 minutes, and the file that it replaces must have been finished before it began. That also
mends a log with such a name waiting for its own link (`a_log_that_is_named_like_a_download_of_its_own_link_does_not_wait`).

**Open.** A download that stalls for over 30 s still alerts again, and leaves a gap (`known_issue_stalled_download_alerts_again`).

**A second tester** held up a live log with such a name, whose finished namesake had only the same banner. The shared text must now state a time (`a_log_that_shares_only_a_banner_with_its_namesake_does_not_wait_like_a_download` in `lookalikes.rs`).
With a dated banner it still waits, which is this fix's price (`known_issue_log_that_looks_like_a_download_waits`). A download that is given up is a gap, where it used to page again too (`known_issue_abandoned_download_is_a_gap`):
discovery does not know that its text was a copy. No fix was tried for that.

A log whose first 4 KiB state no time is not held back, and alerts again as before (`known_issue_download_of_an_undated_log_alerts_again`): it cannot be told from the live log above.
