# `context` failed for a line that was cut out

**Found by** the tester of clients and answers (a model).

**Showed.** It gave 410, or the lines of another place without the line itself.

**Cause.** A rest's count of records was taken for its highest number, and a version fitted without holding the line.

**Fix.** A gone text has no such bound, and must hold the line. Neighbours that moved on are not followed, and a warning says so.

**Test.** `a_line_that_was_cut_out_of_its_log_is_shown_with_no_strangers` in `cli/tests/end_to_end/gone.rs`.
