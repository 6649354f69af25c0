# A new exception reopened a window that had had its verdict

**Found by** the widened model of saves, at seed 2389.

**Showed.** Hours after a window had closed with five lines, an exception was added. The group's next match raised an alert for the old window, with three.

**Cause.** A window's first match says that it has had its turn. That was a line which a search had found, and those are dropped when the filters change.

**Fix.** The mark passes to the match that now starts the window.

**Test.** `a_new_exception_reopens_no_window_that_older_lines_had_filled`.

**Cost.** None.
