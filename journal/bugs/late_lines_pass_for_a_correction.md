# Many late lines pass for a correction (open)

**Found by** a model, during the work on `journal/overwrites.md`.

**How it shows.** A log of 60 lines is overwritten with 44 other lines whose times are spread over the same period. The 60 saved lines go, and answers are complete.

**Cause.** `has_the_period` in `pipeline/likeness.rs` takes all-new lines for a correction if they span half of the old sample and number two thirds of the old lines.

**Why it is open.** The same two files are also a log and its correction in which every line was edited and a quarter were dropped. Nothing in them tells which.
A higher share would only move the limit, and would leave redacted lines searchable. No change was tried.

**Test.** `known_issue_many_late_lines_pass_for_a_correction` in `crates/indexer/tests/indexing/overwrites.rs`.

**Related losses** are in `regrown_log_loses_its_saved_end.md` and `restored_log_loses_its_newer_lines.md`.
