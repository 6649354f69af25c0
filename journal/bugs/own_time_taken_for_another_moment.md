# A record's own time is taken for another moment

**Showed.** `threat_detected_at` and a flow's `last_packet` gave way to the file's time. An indented ` INFO [main] <time>`, or `db: <time> INFO`, took the time of a later line above it.

**Cause.** The names of earlier moments, and the test for a labelled time, were too wide.

**Fix.** A detection and a flow's end date the event, and so does a time beside a level. A record with only `Modified` or `firstSeen` still has the file's time once that is a day old, since retention cannot spare single lines.

**Test.** `a_detection_or_a_flows_end_is_no_earlier_moment`, `a_time_beside_a_level_is_the_lines_own_in_any_order`.
