# Lines alert or show twice if a log is indexed between two steps of its rotation

Open. **Found by** pausing tests for up to 2.5 s after each change to a file. Five tests made two changes and counted on the node to see both at once.

| What is indexed first | What comes twice | Test |
|---|---|---|
| The copy of an undated log, with more lines than were read of that, before the log is emptied | The alerts and lines that were read | `known_issue_undated_copy_ahead_of_its_log_alerts_again` |
| The same, of a small log without line feeds | Those alerts | `known_issue_copy_ahead_of_a_log_without_line_feeds_alerts_again` |
| The compressed form of an undated generation from before its source, beside that generation | Its alerts | `known_issue_old_undated_generation_beside_its_compressed_form_alerts_again` |
| The whole copy of a log that was cut short, before the next log comes | Its saved end | `known_issue_saved_end_doubles_if_its_copy_comes_before_the_next_log` |

No line is lost. No fix has been tried.
