# An undated log that is truncated and says the same again before its next listing does not alert again

**Found by** a tester (a model).

**How it showed.** A log without times says `auditing disabled`. It is truncated, and says the same again before its next listing. The file has a new date, but the second event is not shown and raises no alert. Breaks the brief's fourth promise. Control: a listing sees it empty in between.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced.

**It stands.** No fix has been tried.

**Test.** `known_issue_undated_log_that_repeats_itself_never_alerts_again`, which is expected to fail.
