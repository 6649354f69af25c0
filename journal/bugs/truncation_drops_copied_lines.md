# Lines that `copytruncate` loses leave the index, though it has a copy (open)

**How it showed.** By reading the code. Lines that were indexed between the copy and the truncation are in no file. The log's entry becomes a failed file, so
answers are partial, but under `--copy always` the index could still have given those lines.

**Cause.** A file is hidden whole, and the rotated one has all but its end.

**Considered.** Keeping the old entry doubles every other line. Leaving the rotated file's lines out instead would lose them in silence when the old entry is
dismissed. The end must be indexed from the copy as a file of its own, which has not been tried.

**Test.** `known_issue_truncation_drops_copied_lines` in `crates/indexer/tests/indexing/streams.rs`, which is expected to fail.
