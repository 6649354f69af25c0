# A save just after a restart drops a due verdict

**Found by** the tester of alerts (a model).

**Showed.** In a backlog, an `lt` rule was disabled just after a restart. A window that had been due for over a minute never alerted.

**Cause.** A save notes its node's indexing lag, which is unknown until the source has been listed. With an unknown lag no window is due.

**Still open.** No fix was tried. Taking the lag for zero would judge windows whose files were waiting.

**Test.** `known_issue_a_save_just_after_a_restart_drops_a_due_verdict`.
