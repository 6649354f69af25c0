# A line that an earlier generation had never alerted

**How it showed.** In a log without times, a line with the number and text of any earlier one was swallowed.

**Cause.** Lines were known by number and text, across all of a log's history.

**Fix.** They are known by their place in a [stream](../streams.md). A key's generation enters the alert's ID, unless it is zero.

**Test.** `a_line_that_each_generation_repeats_alerts_each_time_under_its_own_id` in `crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** A new inode with the same bytes was first always taken for a new generation, which moved the guessed
times of a file that was only delivered again. It is one only if the old text is still there under another name.
