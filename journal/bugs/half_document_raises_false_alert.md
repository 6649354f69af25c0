# Half an indented document was judged line by line

**Found by** a tester of the clients and connectors, a model.

**Showed.** A poll saw a log end inside an indented JSON document, or inside a CSV cell of several lines. A rule `mimikatz NOT scanner` alerted on the line ` "cmd": "run mimikatz",`, and others alerted twice.

**Cause.** A bracket or quote that the file does not close falls back to lines, and only a last line with no line end [waited](half_line_raises_false_alert.md).

**Fix.** In a file that may grow, a record waits, with all that follows, if more bytes could change where it ends. A quote does not hold up later lines that look like rows, since a stray one never closes.

**Limits.** A cell whose lines look like rows is still judged by line (`known_issue_half_a_cell_that_looks_like_rows_is_judged`). So is any half record once its file has been still for 30 s (`known_issue_half_a_record_alerts_after_a_long_pause`).

**Test.** `records/tests/reading/open_files.rs` cuts each kind of file at every byte.
