# After a source is removed and added again, another host's equal lines are not counted

**Found by** a tester (a model).

**How it showed.** Two failures land, and their source is removed and added again. Another host's log then says the same two things. A threshold of four takes them for a copy, and never alerts. Breaks P40 and "equal text is not a duplicate", as a listed look-alike. Control: the source stays, and the rule alerts.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced.

**It stands.** No fix has been tried.

**Test.** `known_issue_new_log_after_source_is_added_again_is_not_counted`, which is expected to fail.
