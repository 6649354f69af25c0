# Backups pruned the last copy of lost lines

**Found by** the tester of the operator's tools (a model).

**How it showed.** A segment of copies was lost, and its log slid on. Later backups exited with 0, and the second deleted the one that still had those lines.

**Cause.** A backup lacked only what the catalog named. Once the old text was a gap, the segment was dropped and named no more.

**Fix.** Each gap is looked up in the last backup that had all lines. If that has a copy of its text, the new backup names the segment as missing, and the old one stays until the gap is dismissed.
Going by dropped segments was rejected: a growing log's are dropped all the time. A text is looked for under the names that rotation leads back to, and under its first.

**Test.** `the_last_copy_of_lines_that_have_become_a_gap_stays_until_that_is_dismissed` in `crates/backup/tests/backup.rs`. It also shows that other gaps keep no backup.

**Cost.** A few lookups for each gap in each backup.
