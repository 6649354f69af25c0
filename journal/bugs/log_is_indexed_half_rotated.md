# Lines alert or show twice if a log is indexed between two steps of its rotation

Open. **Found by** pausing tests for up to 2.5 s after each change to a file. Five tests made two changes and counted on the node to see both at once.

| What is indexed first | What comes twice | Test |
|---|---|---|
| The copy of an undated log, with more lines than were read of that, before the log is emptied | The alerts and lines that were read | `known_issue_undated_copy_ahead_of_its_log_alerts_again` |
| The same, of a hidden log, before that is deleted | Its lines, as a gone file | `known_issue_hidden_log_stays_beside_its_longer_copy` |
| The compressed form of an undated generation from before its source, beside that generation | Its alerts | `known_issue_old_undated_generation_beside_its_compressed_form_alerts_again` |
| The whole copy of a log that was cut short, before the next log comes | Its saved end | `known_issue_saved_end_doubles_if_its_copy_comes_before_the_next_log` |
| A mirror's generation with its old date, while it is named like `next.tmp` | Its lines and alerts | `known_issue_mirrored_generation_seen_as_an_old_draft_doubles` |

A log that is deleted unread, and whose compressed form lands only after it was failed, stays a gap although its lines are found (`known_issue_gap_stays_when_its_log_turns_up_compressed`).

No line is lost. No fix has been tried. A dated log without line feeds, which was listed here too, alerts once (`a_copy_that_is_ahead_of_a_log_without_line_feeds_alerts_once`).
