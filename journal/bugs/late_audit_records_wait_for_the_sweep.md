# Audit records of a node with a slow clock waited for hours

**Showed.** Of 20,221 searches in a minute on four nodes, one with a clock 40 s behind, `_audit` went on showing 13,823.

**Cause.** Only the newest pages of the audit folder were polled. A record is named before its upload, by its node's clock, and
since each search writes a file, a page may span a few seconds. The rest was left to a sweep of one page a minute.

**Fix.** Pages where records have lately landed are polled as in any quiet source, at four listings a second at most.

**Test.** `an_audit_record_whose_name_is_minutes_old_is_found_in_time_for_its_alert` in `indexer/src/discovery/ranges_tests.rs`.
Before the fix its first record took 7,020 s.

**Note.** A notification for each record would need no listing, but would make a commit and a segment of each search.
