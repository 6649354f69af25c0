# Under a wrong clock, half a line was judged at once

**How it showed.** In the promise check, with kills and clocks shifted by two days or five minutes, a rule with a threshold of 5 fired twice for
groups of 4 lines. Each had a half-written line, which searches showed within 3 s.

**Cause.** The node's clock was held against the file's date. If they differed by over 30 s, the file seemed to have stood still.

**Fix.** The dispatcher counts the ticks for which it has known a version, and the file is still once that is 30 s and the version has not changed.
The kernel's clock would not do, since a file server or `rsync -t` dates files by another. Only a backfill's file that is dated over 26 hours ago
is believed. No other place in the indexer holds a node's clock against a log file's date.

**Cost.** A last line with no line end now waits 30 s also in a new file with an old date, and in a backfill's file of the last day. A new leader
starts that wait again.

**Tests.** In `crates/indexer/tests/indexing/streams.rs`: `half_a_line_waits_whatever_the_date_of_its_file` and
`the_last_line_of_a_long_finished_file_does_not_hold_up_a_backfill`.

**Two more, which old dates had hidden.** A last line that had been found left the index for 30 s when its log was compressed, since the stored size was
held against the text's (`a_last_line_that_was_found_stays_so_when_its_log_is_compressed`). A JSON list that never closed had no warning if it was read
while its file was new (`a_list_that_stays_open_is_reported_once_its_file_is_still`).
