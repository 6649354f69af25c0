# A hard link doubled a log's lines and alerts

**How it showed.** As with `rotatelogs -L`, or two symbolic links to one file outside the source.

**Cause.** Each name was a file.

**Fix.** One name holds the inode's [stream](../streams.md). The others are duplicates with no lines, and take over when the
original changes or goes.

**Test.** `the_names_of_one_file_show_its_lines_once_and_any_of_them_may_go` in `crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** `status --wait` could return before a duplicate had taken over. The model found that, and it is now
checked after the commit too.
