# A very long line that matches thousands of rules takes a node past its memory

**Found by** a tester (a model).

**How it showed.** Two lines of 0.9 MB each match 3,000 saved rules, as the record of a scanner's updated signatures would. Every alert gets its own copy of its line, so a node of one core outgrows the manual's 2 GB a vCPU (P62, P80; sizing.md). The control has the rules' words in two short lines, and the same bulk in two others.

**Cause**, in the code of 0.5.0: alerts/src/batch/writer.rs:157 copies the line for each rule, into a section of its own: one line of 0.9 MB and 3,000 rules store 1.3 GB.

**Fix.** From format 7 on, a line whose copies would take over 64 KiB is stored once for its batch. Under any format the writer sends its batch on after whichever match fills it, which also bounds a block of many short lines that meet many rules. See [A line once in its batch](../a-line-once-in-its-batch.md).

**Test.** `a_line_is_stored_once_and_each_of_its_alerts_shows_it`, and the others in `alerts/tests/alerts/long_lines.rs`.

**Cost.** A second request for each section that has such a line.
