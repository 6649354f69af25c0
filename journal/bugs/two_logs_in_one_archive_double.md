# Of two logs appended to one archive, the second doubled

**Found by** the tester of alert IDs (a model).

**How it showed.** `cat app.log db.log >> archive` and emptying both showed `db.log` twice, and paged again.

**Cause.** Only texts of the first log's name could give lines. Letting any of its folder give had been undone, since an error log then gave its lines to the archive of the log that it repeats.

**Fix.** What the archive has gained is cut into runs, each of which is all of one text in order. The earliest and longest wins. A later one counts only if it goes back in time, or has no unread lines around it. An error log that is exactly its log's unread end still looks like a second log, and is taken for one. It stands for a log behind one that was never read, since nothing leads to it short of a search at each growth of every log. It also stands for one that is later than the log before it, if either has unread lines.

**Test.** `two_logs_that_are_appended_to_an_archive_at_once_alert_once`, `busy_logs_that_are_appended_to_an_archive_alert_once_whenever_it_is_seen`, `an_error_log_gives_no_lines_to_the_archive_of_the_log_that_it_repeats` and `known_issue_a_log_that_is_archived_behind_an_unread_one_doubles` in `indexer/tests/histories/relatives.rs`.

**Cost.** One more pass over the archive for each log that it gains, and a read of the saved lines of that folder and time.
