# A detached search cannot be cancelled while the audit log cannot be written

**Found by** a tester (a model).

**How it showed.** While the audit log cannot be written, `spoor query cancel` of a running detached search waits 20 s and is refused, and the scan goes on. Cancelling a query must still go ahead (access.md, "Audit log"). Control: a search that is not detached is cancelled in the same outage.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/jobs.rs:59 uses Change::record.

**Fix.** Removing a job is recorded as an urgent act, like cancelling any other query. The record is stored as soon as it can be.

**Test.** `a_job_is_cancelled_without_the_audit_log` in `cli/tests/operation/audit.rs`.
