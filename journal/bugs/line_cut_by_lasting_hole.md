# A line that a lasting hole cuts is read as it stands

**Found by** the tester of changing files (a model).

**How it showed.** A download in parts stalls for over 30 s. The pieces on each side of its hole stay as lines, and can alert.

**Cause.** A crash leaves the same bytes for good: a cut line, zeros, and more text.

**Fix.** None. Leaving the pieces out would lose a crashed writer's last line and its alert, so it takes the side that loses nothing. `--writer-patience` moves the bound. Withdrawing them once the hole is filled would drop saved lines, and was not tried.

**Test.** `known_issue_line_that_a_lasting_hole_cuts_alerts_twice` in `indexer/tests/histories/transfers.rs`.
`a_download_that_stalls_with_a_hole_is_taken_for_the_log_of_a_crashed_host` shows the two histories.

**Cost.** None so far.
