# A new entry's flood in a growing log can raise an alert for each line, where one is due

**Found by** a tester (a model).

**How it showed.** A new entry of a watched list has 20,000 old lines in a log that is still being written. That log's next commit comes before the hunt has marked the entry as a flood, and records an alert for each of them, where the manual promises one for them all (lists.md, "Watching"; P164). The control is an entry with as many lines in a log that stands still.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/index/watching.rs:120 settles every old line of a growing log unless the entry is already marked, and the hunt marks it 3 s or more later.

**It stands.** No fix has been tried.

**Test.** `known_issue_flood_in_growing_log_alerts_line_by_line`, which is expected to fail.
