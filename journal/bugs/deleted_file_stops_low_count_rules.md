# A file that was deleted unread stopped low-count rules

**Found by** the tester of alerts (a model). No release had it.

**Showed.** A file with half a line stood in a directory for 12 s and was removed. Every `lt`, `eq` and average verdict up to 26 hours later was withheld.

**Cause.** The [wait for denied files](denied_file_gives_false_low_count.md) went by the tag `UNREADABLE`. A file that went unread has that tag too, and can never be read.

**Fix.** That wait is undone. Leaving out such files would not have mended [its other fault](passing_denial_withholds_verdicts_for_good.md).

**Test.** `a_file_that_was_deleted_unread_withholds_no_verdict`.

**Cost.** None is left: [a later fix](denied_file_gives_false_low_count.md) waits for denied files without this fault.
