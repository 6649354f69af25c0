# A save dropped a verdict that was held, or due just after a restart

**Found by** the tester of alerts (a model).

**Showed.** In a backlog, an `lt` rule was disabled just after a restart. A window that had been due for over a minute never alerted. Nor did one that a stuck file held while its rule was removed or redefined.

**Cause.** A save notes its node's indexing lag, which is unknown until the source has been listed. What that lag held was left to the next rules, which might not have the window.

**Fix.** Such windows become a [debt](../verdicts-that-wait.md), which is judged under the old rules once the hold ends. Taking the lag for zero would judge windows whose files were waiting.

**Test.** `a_save_just_after_a_restart_drops_no_due_verdict`, `counting/debts.rs`, and the model's story `no_verdict_is_lost_or_doubled_that_a_stuck_file_holds_over_saves`.

**Cost.** A stored copy of the rules and windows, and a search. A debt whose copy is damaged is not rebuilt, and `last_loss` says so.
