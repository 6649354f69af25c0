# A new log was taken for a removed source's

**Found by** the developers (models), as a known issue.

**Showed.** Two failures, `source remove`, `source add`, and two more of the same second in a new log of that name counted as two.

**Cause.** Name, number, time and text were enough, even for a file that landed after the source was added.

**Fix.** Such a file needs the evidence that one under another name does: two different lines of the group in common. A setting was rejected, since
nobody knows beforehand that it is needed. The cost is that a true copy which lands later counts again for a group with only one text in it.

**Test.** `a_new_log_that_repeats_a_removed_sources_name_and_line_counts_again`.
