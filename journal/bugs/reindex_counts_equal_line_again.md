# Indexing again counted one of two equal lines a second time

**Found by** the tester of the fixes for changing files (a model).

**How it showed.** A sliding export with two equal lines paged for `count >= 3` after `source reindex`.

**Cause.** Matches were told apart by number and ID. Both lines had come under one number, and matches that are only counted share an ID.

**Fix.** Each recorded match stands for a line, so a trace needs no ID.

**Test.** `equal_lines_that_were_counted_under_one_number_are_two` in `alerts/src/batch/recorded.rs`.
