# After a source is removed and added again, another host's equal lines are not counted

**Found by** a tester (a model).

**How it showed.** Two failures land, and their source is removed and added again. Another host's log then says the same two things. A threshold of four takes them for a copy, and never alerts. Breaks P40 and "equal text is not a duplicate", as a listed look-alike. Control: the source stays, and the rule alerts.

**Cause.** Two shared lines were taken as evidence of a copy, whatever the new file's name.

**Fix.** A file that lands after the source was added is a copy only under the old file's name, or a rotated one. The two histories look alike, and this side misses no alert.

**Test.** `another_hosts_equal_lines_count_after_their_source_is_added_again`. `a_line_that_lands_again_under_another_number_counts_once` had demanded the fault, and now lands its file again under a rotated name.

**Cost.** A true copy that lands under an unrelated name after the source was added again is counted twice, unless the source has `--overwrites merge`. So is one whose lines were first counted under one rotated name and come back under another.
