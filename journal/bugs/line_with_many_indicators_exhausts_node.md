# A very long line with thousands of a list's indicators takes a node past its memory

**Found by** a tester (a model).

**How it showed.** A firewall's audit log records, in one line of 2 MB, a block list that holds 16,000 addresses of a watched feed. Each of its alerts gets its own copy of the line, and all are held until the block ends, so a node of one core passes the 2 GB that sizing.md gives it and is killed, with no alert (P164). The control is the same line under a feed of ten of those addresses.

**Cause**, in the code of 0.5.0: alerts/src/batch/writer.rs:157 copies the line for each indicator, and indexer/src/pipeline/index/crew.rs:416 looks at the writer's size only after a whole block.

**Fix.** As for [a line that meets many rules](line_that_meets_many_rules_exhausts_node.md). A list's alert on a line of over 64 KiB also takes its ID from a digest of the line, since hashing the line for each entry took quadratic time.

**Test.** `a_line_with_many_indicators_is_stored_once` and `before_format_7_its_alerts_go_on_their_way_whenever_they_fill_a_batch`.

**Cost.** Such an alert has another ID than it would have had under format 6.
