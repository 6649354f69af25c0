# A pending log that rotation drops still leaves no gap under other names

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** During a stall that outlasts the kept generations, under `app-1.log`, `app.log.old` or `cp app.log app.log.1`, answers are complete with 25 to 39 of 75 lines.

**Cause.** `is_in_rotation` knows only logrotate's names, and `cp` keeps the inode, so nothing seems ousted.

**Fix.** The test of names is gone. A version that another does not visibly extend is looked for by [the lines that were seen of it](../fate-of-waiting-files.md), on whichever node has it.
A log that was emptied and had grown past its old size passed for grown in three places, which now compare its start.

**Test.** `a_waiting_log_that_is_renamed_away_is_a_gap_whatever_the_names`, `a_waiting_log_whose_copy_is_overwritten_is_a_gap` and `a_log_that_only_another_node_saw_is_a_gap_until_its_lines_are_read`.

**Cost.** See that entry.
