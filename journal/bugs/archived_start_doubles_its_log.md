# A log whose start is archived is shown twice

**Found by** a tester, a model, in the random series of `regrown_log_loses_its_saved_end.md`, where it was the cause in 20 of 120 logs. A tester of the operator's tools, a model, met it with tables.

**How it showed.** The first lines of a local log go to `a.log.1`, and the log keeps the others. If both changes were seen together, the kept lines were shown twice and alerted again.
So were those of a CSV log that was redacted beside a shorter generation with the same header.

**Cause.** `has_moved` in `pipeline/sample.rs` took any shorter neighbour with the same first line for the copy of a `copytruncate`, so the log's new text was not compared with its old one.

**Fix.** A log that still has its old last line and one of an earlier instant, or a first row that the neighbour lacks, was not truncated. It is judged as a trim or a correction, and the rotated file waits for that and then takes the rest.

**Cost.** The log is read once more if it has such a neighbour, and the rotated file is pending until the log is indexed, plus up to half a second.

**Limit.** The last record is sought as one line, so a record of several lines is not found (`known_issue_archived_start_doubles_records_of_several_lines`).

**What the first fix got wrong,** found by a tester of it, a model:

| Showed | Fix | Test |
|---|---|---|
| A `copytruncate` lost its saved end and alerts if the next generation repeated the last line, as any stack trace does | A line of an earlier instant is needed too, and only lines that could state a time count | `a_truncated_log_that_says_its_last_lines_again_keeps_its_saved_end_and_alerts_anew` |
| The rotated file waited for ever for a log that had become a link | It waits for no link, and for a minute at most | `a_rotated_file_does_not_wait_for_a_log_that_has_become_a_link` |

**Open,** with no fix tried. A log that keeps only its last instant, or ends in a stack trace or a record of several lines, is not known to be trimmed. If it was replaced by renaming, its shorter copy
then continues nothing (`known_issue_replaced_log_doubles_beside_a_shorter_copy`). Lines that are appended to an archive before they are trimmed stay in a rest too (`known_issue_start_appended_to_an_archive_doubles`).

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `a_log_whose_start_is_moved_to_a_rotated_name_shows_and_alerts_each_line_once` and `a_table_that_is_redacted_beside_a_shorter_generation_shows_and_alerts_each_line_once`.
