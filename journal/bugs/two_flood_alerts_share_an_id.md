# Two flood alerts of a list get one ID if their newest line states no time

**Found by** a tester (a model).

**How it showed.** A flood's newest line states no time, and a longer `--retro` finds an older line. The second flood alert gets the ID of the first, so a receiver that deduplicates drops it, and `alerts close ID` reaches only one of them (the brief's stable ID for each alert). The control is a flood whose lines have times.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/hunting/recording.rs:220 and batch/writer.rs:139: an undated line's ID follows from its place alone, and is not numbered.

**Fix.** The ID of a flood whose line states no time also has its number of lines, as that of a flood with no readable line has.

**Test.** `two_floods_that_show_one_undated_line_have_their_own_ids` in `cli/tests/end_to_end/watched_lists.rs`.
