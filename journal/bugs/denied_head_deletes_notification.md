# A denied HEAD lost a notification

**Showed.** The message was deleted, and the file waited for the sweep.

**Cause.** A denial was taken as "no file; the listing will find it".

**Fix.** The key is listed at once, which gives its version.

**Test.** `a_notification_is_acknowledged_only_once_the_dispatcher_has_its_file_even_if_that_is_denied` in
`indexer/tests/indexing/finding.rs`.
