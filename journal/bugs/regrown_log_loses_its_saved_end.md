# A regrown log loses its saved end (open)

**Found by** a tester, a model, in a random series of 7 rounds of slides, trims, cuts and rotations over 120 local logs with copies. Five logs lost 3 to 8 saved lines each
(87 lost some before there were rests). Three, of five lines a second, had this shape. The others are in `restored_log_loses_its_newer_lines.md`.

**How it shows.** A log of 40 lines is cut back to 25 and goes on. Its first new line states the same time as the old last one. The 15 saved lines go, and answers are complete.
They stay if no new line states that time.

**Cause.** `is_window` in `pipeline/likeness.rs` tells a dropped end by times: the new lines in the old period must stop short of its end. The one new line reaches that end, so the text passes for a correction.
That the cut was seen does not help, since a rest is judged as its whole text would be.

**Why it is open.** By "Overwritten files" in `docs/sources.md` it is a correction, and it cannot be told from one: the same three texts are also a log and its correction, first seen half written,
which edits the last line, removes the 14 before it and adds new ones. Taking every shorter text that lacks the last two lines for a cut would keep the old lines of such corrections, redacted ones too. No change was tried.

**Test.** `known_issue_regrown_log_loses_its_saved_end` in `crates/indexer/tests/indexing/overwrites.rs`.
