# Under a wrong clock, half a line is judged at once (open)

**How it showed.** In the promise check, with kills and clocks shifted by two days or five minutes, a rule with a threshold of 5 fired twice for
groups of 4 lines. Each had a half-written line, which searches showed within 3 s and which was probably counted again when it was finished.

**Cause.** `is_being_written`, in `pipeline/admit.rs`, holds the node's clock against the file's date. If they differ by over 30 s, the file seems to
have stood still.

**Fix.** None yet. Stillness should be seen on a monotonic clock, or be judged by the folder's own.

**Test.** `crates/indexer/tests/indexing/streams.rs`, `known_issue_wrong_clock_judges_half_a_line`, which is expected to fail. It shows the half
line's alert, not the count.
