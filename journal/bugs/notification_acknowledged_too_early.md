# A notification was acknowledged too early

**Showed.** Its files were forgotten if discovery moved just then.

**Cause.** The discoverer answered when it had queued them itself.

**Fix.** It answers after the report that gave them to the dispatcher.

**Test.** `a_notification_is_acknowledged_only_once_the_dispatcher_has_its_file_even_if_that_is_denied` in
`indexer/tests/indexing/finding.rs`.
