# An undated log that is truncated and says the same again before its next listing does not alert again

**Found by** a tester (a model).

**How it showed.** A log without times says `auditing disabled`. It is truncated, and says the same again before its next listing. The file has a new date, but the second event is not shown and raises no alert. Breaks the brief's fourth promise. Control: a listing sees it empty in between.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced.

**It stands, since no fix is possible.** Spoor sees exactly what it sees of a log that was touched: one inode, the same bytes and a new date. To show its lines again would double an undated log at each `touch`, and page for a status file each time that it is written. `an_undated_log_that_says_the_same_again_unseen_is_taken_for_a_touched_one` shows that the two histories leave the same files at every look.

**Test.** `known_issue_undated_log_that_repeats_itself_never_alerts_again`, which is expected to fail.
