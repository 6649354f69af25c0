# A rewritten file brings its expired lines back (open)

**How it showed.** After a retention was made longer, a file was rewritten with an expired line still in it, and that line was found again.

**Cause.** The [floor](longer_retention_brings_lines_back.md) follows a text that grows or moves. A rewritten text counts as one that landed later.

**Fix.** None tried.

**Test.** `crates/cli/tests/end_to_end/lengthened.rs`, `known_issue_rewritten_file_brings_expired_lines_back`, which is expected to fail.
