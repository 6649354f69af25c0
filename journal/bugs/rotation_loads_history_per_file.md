# A rotation loaded a log's whole history for each file

**How it showed.** Rotating 30 files took gigabytes, and the node answered nobody.

**Cause.** Each file built a set of every match that its log had had.

**Fix.** Growth and rotation need only the [mark](../streams.md). The same rotation now peaks at 390 to 540 MB, against about 350 MB for one
file.

**Test.** `growing_and_rotating_need_none_of_a_logs_alerts` in `crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** Files of earlier releases still load that history once, when they are indexed again.
