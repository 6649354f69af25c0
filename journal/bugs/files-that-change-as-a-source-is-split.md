# Files that changed as a source was split lost saved lines, doubled others or alerted again

**Found by** a tester of the operator's tools, a model.

| Showed | Cause | Fix |
| --- | --- | --- |
| A log without times that was cut short before the new source read it lost its saved end | `giving_way_to` took any text without times for a rewrite | A copy gives way only if the new text cannot be its start. Otherwise it loses just the shared lines |
| A copied log that grew and was rotated as a pair from 0.2.0 was divided stayed in both sources | Since [a guess erased copies](split-erases-a-copy-that-starts-alike.md), a copy went only for the very same text | The listing reads the rotated file. The copy goes if that starts with both sources' texts (`shows_growth`) |
| If only the outer source had seen the log compressed, or copied and truncated, the inner one showed it twice | A judged file counted as old, so it was not compared with its own source's log | It is, if that source has an earlier dated text that starts alike (`may_be_rotated_here`) |
| A rotation in such a pair alerted again for lines that only the outer source had read | A file that continued its own source's text was not looked for in the other | A dated one is, when it gets another name |
| An object that was uploaded under a rotated name before a split, and overwritten after it, stayed in both | The rotated object moved as judged, and nothing compared it with the live log's entry | Its commit lets go of that entry if it starts with all its text (`note_live_log`) |
| A local file that slid or was trimmed on its way alerted again for the lines that it kept | It was compared with the old matches, but those were looked for under a name in the wrong source | The old entry's names say whose they are (`seen_from_outside`). Times decide, as in one source |

**Tests.** In `indexer/tests/indexing/splitting.rs`: those that use `OldPair`, `a_log_without_times_that_is_cut_short_in_a_split_keeps_its_saved_end`,
`a_split_in_the_middle_of_an_objects_rotation_shows_each_line_once`, and the two of a local file that slides.

**Cost.** A rotated file that moves takes a few more look-ups, and may be read once more. If a longer log only starts like a copy that stays,
each full listing reads as much of it as the copy has. A shorter rewrite without times that keeps the first line and changes the last leaves the other old lines as a gone file.

**Open.** A deleted local file whose copy an earlier release made is shown twice if it returns in another source
(`known_issue_earlier_releases_deleted_log_returns_in_another_source`). Looking for it under its key was tried, and found nothing to compare:
an entry that is read from its copy gets no mark, and `unmarked::Search` compares copies only within one source.

If a source is removed before it has found a rotated log again, that alerts anew in the source around it (`known_issue_source_removed_in_mid_rotation_repeats_alerts`).
`bequest::leave` passes over gone and displaced entries, and a memory needs a key of its own, which a displaced one lacks. No fix was tried.
By the code, lines that it indexes between its last bequest and its removal alert again too. An exclusion first, and the removal after `status --wait`, leaves it nothing to bequeath.

These stand too, and no fix was tried. None loses a line.

| On its way to another source | Shows | Test |
| --- | --- | --- |
| A local log without times is copied and truncated | It alerts again | `known_issue_undated_log_that_is_truncated_in_a_split_alerts_again` |
| A deleted local log without times returns | It is shown and alerts twice | `known_issue_undated_log_that_returns_in_another_source_doubles` |
| An object moves, and is overwritten before its rotated twin has moved | It is shown twice. By the code, `Batch::logs` passes over historical files | `known_issue_object_that_is_overwritten_before_its_twin_moves_doubles` |
| A copied log without times is cut short, and later restored | Its end is shown twice. That is the price of the first fix above, which keeps the end | `known_issue_log_that_is_cut_short_in_a_split_and_restored_doubles_its_end` |
