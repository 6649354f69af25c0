# A waiting log that was cut back and grew again passed for grown

**Found by** a developer (a model), who listed it as a known issue.

**How it showed.** Its last lines were replaced by longer ones while it waited. Answers were complete without them.

**Cause.** The same inode, the same first 4 KiB and a larger size were taken for growth.

**Fix.** The next look must have the runs of lines that the last one saw. A version from an earlier discoverer's note is searched for in its file. It stands if the log is read before the next listing, or if that look sees only samples, inflates, or is another node's.

**Test.** `waiting_lines_that_are_cut_off_a_log_which_grows_again_are_a_gap`.

**Cost.** After a restart, each waiting log that has grown is read once more.
