# A source that was added again counted twice

**Showed.** Three lines became six, and the false historical alert muted the real one.

**Cause.** The new source has another ID, and the old one's matches stayed beside its own.

**Fix.** A match takes the place of one from a removed source that has the same time, record number and value.

**Test.** `a_source_that_is_added_again_counts_once`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** Dropping a source's matches at its removal was tried first. It lost the alerts of matches that were already recorded,
and 7 of the simulation's 24 seeds failed.

**Again.** A tester of the core, a model, added it again in another time zone, and four lines paged as five. So did an undated log that had grown,
and one with a line put before. A match now keeps 16 bits of a hash of its line, and is known by any two of text, time and number. It takes the
place of only one other. At a new time it is judged anew, as historical. A match still takes 80 bytes.

**Test of that.** `it_also_counts_once_if_its_lines_have_other_times_or_numbers`, `a_line_that_is_read_again_stands_for_only_one_of_its_equals`.

**What that broke.** A tester of fixes, a model, removed a source with three undated lines. Three like them then landed in another source, took their places, and an alert was lost.
A live line landed after its source was added, so it now takes a place only if text, time and number are all the same. Test: `a_live_line_takes_the_place_of_no_other_of_a_removed_source`.
A historical line of another source is still known by two of them, since its folder may be the old one, moved.

**After an upgrade.** The same tester found that matches counted by 698e884 were counted twice. That release kept neither the number nor the text of a judged match, so those are known by time alone.
Test: `a_match_of_an_earlier_version_counts_once_if_its_source_is_added_again`.

**Open.** Nothing is left to know such a match by if it also gets another time. Letting any historical line take its place would lose alerts. `known_issue_a_match_of_an_earlier_version_counts_twice_at_another_time`.

**Live lines.** A tester of fixes, a model, let the lines land again as live ones, and three paged as six. Letting a live line take the place of one with the same text and stated time, under any number, was tried and undone.
A second tester removed one of two web servers' sources. The other's lines of the same seconds took the places of its matches, and an alert was lost. With 1,950 lines in a second, unequal ones did too, since the text is 16 bits.
A lost alert is worse than a doubled count. Tests: `a_removed_source_swallows_no_like_lines_of_another`, `known_issue_dated_line_counts_twice_if_it_lands_again_under_another_number`.
Not tried: taking only a source of the same name or URL for the heir, which the windows do not keep.

**Open.** A live line that gets another time also counts twice: an undated one, or one read in another zone (`known_issue_line_that_lands_again_at_another_time_counts_twice`).
Knowing it by text and number was tried, and lost an alert, as above. Asking for the same file name too would not do: the next `auth.log` may repeat an undated line at the same number, and looks just like the old one copied in.
For dated lines the 16 bits of text are too few: beside a removed source's 1,000 files they would swallow one new line in 65.

**Open.** A live line of any later source still takes a removed source's match's place if time, number and the 16 bits are equal, and an alert is then lost
(`known_issue_like_line_of_another_source_replaces_a_removed_sources_match`). Equal text does it always, and other text once in 65,536. No further fix was tried.

**Since then** this fix was replaced, and what was open ended: [counting never forgets](../counting-never-forgets.md).
