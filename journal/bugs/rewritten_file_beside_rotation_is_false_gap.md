# A waiting file that was rewritten beside an old generation became a gap

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** `sed -i` on a live log beside `app.log.1` left lasting failed files, though every line was indexed. So did a mirror on each node.

**Cause.** The fix for pending logs that rotation drops took any rotated neighbour for proof of a rotation. For another node's file it had no start to look for.

**Fix.** Another generation must have changed since the file was written, and the file's start must be known. So a pending log that only another node sees can still be rotated away with no gap.

**Later.** Neighbours have no say any more: it goes by [the lines that were seen of it](../fate-of-waiting-files.md).

**Test.** `a_waiting_file_that_is_rewritten_is_a_gap_only_if_it_loses_a_line`.

**Cost.** See that entry.
