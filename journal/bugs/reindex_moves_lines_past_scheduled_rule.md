# Mending a source's times makes a scheduled rule miss a live line, or page for it twice

**Found by** a tester (a model).

**How it showed.** A live line was dated ahead, so its period was still to come. A new `--time-field` and indexing again moved it into a period that had been judged, and it never alerted.
A line that had paged and moved into a later period paged again.

**Cause.** Only commits of live lines reopen periods, and a line is paired only with the alerts of its own period.

**It stands.** No fix has been built. Reopening every period of a file whose times moved would page again for each line that had alerted in another period, for up to seven days, also in an upgrade.
The commit would have to say which lines' old times were not yet judged, and the ledger knows only each file's range. A backtest of the rule finds the lines.

**Test.** `known_issue_a_line_that_a_new_time_field_moves_into_a_judged_period_alerts`, which is expected to fail.
