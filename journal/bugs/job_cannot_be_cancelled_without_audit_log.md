# A detached search cannot be cancelled while the audit log cannot be written

**Found by** a tester (a model).

**How it showed.** While the audit log cannot be written, `spoor query cancel` of a running detached search waits 20 s and is refused, and the scan goes on. Cancelling a query must still go ahead (access.md, "Audit log"). Control: a search that is not detached is cancelled in the same outage.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/jobs.rs:59 uses Change::record.

**It stands.** No fix has been tried.

**Test.** `known_issue_job_cannot_be_cancelled_without_audit_log`, which is expected to fail.
