# A delayed report lowered the lag

**Showed.** The lag was up to 4 s too low while messages were delayed. A leader that woke from a pause of 7 or 12 s said 0.1 or 2 s for half a second, when it was 6 to 10.

**Cause.** A discoverer's report was dated by its arrival.

**Fix.** A report says how long after the leader's last reply it was made. The rest of the time since that reply was spent under way, and is added to its ages.
That overstates them by one round trip, and compares no clocks. Ignoring a report after a long silence would have needed a threshold.

**Test.** `a_report_that_was_long_under_way_does_not_lower_the_lag` in `indexer/tests/indexing/half_broken.rs`.

**Later.** After a restart, a waiting file that was uploaded again counted from its last upload. Its age is now in the [note of waiting files](../waiting-files.md).
`a_waiting_file_that_was_uploaded_again_keeps_its_age_through_a_restart_of_every_node` shows it. If both uploads come while every node is down,
the store shows only the second, and nothing can know of the first.

**Open.** A restart in the 3 s before the note is written still lowers the lag (`known_issue_lag_of_file_uploaded_again`). Noting each file at once would cost a commit for each.
