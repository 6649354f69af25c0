# Two generations within one second lost an alert

**How it showed.** In seed 600739 of the rotation model. All lines of a log had one time, it was moved to a distant folder, and the next log had an equal
line of that time, which did not alert.

**Cause.** Times could not tell the next log from a rewrite, and the old file was looked for only in its folder and those right below.

**Fix.** When another file takes the name of a log of one instant, its inode is looked for among the source's first 100,000 names, once for a batch.

**Test.** `generations_within_one_second_each_alert_wherever_in_the_source_the_first_is_moved` in `crates/indexer/tests/indexing/streams.rs`.

**Compressed too.** Seed 9330397 compressed the log before moving it, so its inode was gone. Its text is now looked for in the source's 200 latest files that are not indexed yet,
which costs a `stat` of each name once for such a batch. Tests: `generations_within_one_second_each_alert_if_the_first_is_compressed_and_moved_far` and
`a_log_of_one_second_that_has_an_indexed_backup_is_replaced_by_its_correction`.

**Open.** If the first has left the source, the folder is just as it is after a correction (`known_issue_generation_of_one_second_leaves_its_source`).
Taking each such file for a new one would double, and page for, all rows of a daily table with a date column whenever it is written anew.

**Why no fix is possible.** That test and the correction at the end of the one above differ only in a link outside the source. Names, inodes, dates and texts in the source
are alike, yet one must alert and the other must not. Holding each log open would show that link, but not after a restart, nor for a log that is deleted or compressed away.
