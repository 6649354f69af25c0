# A rewritten file brings its expired lines back (open)

**How it showed.** After a retention was made longer, a file was rewritten with an expired line still in it, and that line was found again.

**Cause.** The [floor](longer_retention_brings_lines_back.md) follows a text that grows or moves. A rewritten text counts as one that landed later.

**Fix.** None, as no right one was found. Take two files that differ only in an expired line, X in one and Y in the other, and rewrite each
so that it holds X. X must stay hidden in the first and be found in the second, where it is new and within the retention. By then the old
file is overwritten and its expired blocks are merged away, so nothing tells the two apart. Hiding every line of those times would be a
silent miss, which is worse. A hash of each expired line, kept for as long as any retention might grow, would keep what retention is to delete.

**Test.** `crates/cli/tests/end_to_end/lengthened.rs`, `known_issue_rewritten_file_brings_expired_lines_back`, which is expected to fail.
