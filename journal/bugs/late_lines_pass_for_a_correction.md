# Many late lines pass for a correction (open)

**Found by** a model, during the work on `journal/overwrites.md`.

**How it shows.** A log of 60 lines is overwritten with 44 other lines whose times are spread over the same period. The 60 saved lines go, and answers are complete.

**Cause.** `has_the_period` in `pipeline/likeness.rs` takes all-new lines for a correction if they span half of the old sample and number two thirds of the old lines.

**Why it is open.** The same two files are also a log and its correction in which every line was edited and a quarter were dropped. Nothing in them tells which.
A higher share would only move the limit, and would leave redacted lines searchable. No change was tried.

**Test.** `known_issue_many_late_lines_pass_for_a_correction` in `crates/indexer/tests/indexing/overwrites.rs`.

**A related loss.** In a random series of 7 rounds of slides, trims, cuts and rotations over 120 local logs with copies, 5 logs lost 3 to 8 saved lines each (87 logs lost some before there were rests).
In three of them the log was cut back and then grew past the cut, at five lines a second, which also looks like a correction that removes lines from the middle. The other two were restored to an earlier version.
No test shows these, and their causes were not traced.
