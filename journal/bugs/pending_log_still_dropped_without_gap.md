# A pending log that rotation drops still leaves no gap under other names

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** During a stall that outlasts the kept generations, under `app-1.log`, `app.log.old` or `cp app.log app.log.1`, answers are complete with 25 to 39 of 75 lines.

**Cause.** `is_in_rotation` knows only logrotate's names, and `cp` keeps the inode, so nothing seems ousted.

**Fix.** None yet.

**Test.** `known_issue_a_waiting_log_that_log4j_drops_is_a_gap`.
