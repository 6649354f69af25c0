# A very long line that matches thousands of rules takes a node past its memory

**Found by** a tester (a model).

**How it showed.** Two lines of 0.9 MB each match 3,000 saved rules, as the record of a scanner's updated signatures would. Every alert gets its own copy of its line, so a node of one core outgrows the manual's 2 GB a vCPU (P62, P80; sizing.md). The control has the rules' words in two short lines, and the same bulk in two others.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/batch/writer.rs:157 copies the line for each rule, into a section of its own: one line of 0.9 MB and 3,000 rules store 1.3 GB.

**It stands.** No fix has been tried.

**Test.** `known_issue_line_that_meets_many_rules_exhausts_node`, which is expected to fail.
