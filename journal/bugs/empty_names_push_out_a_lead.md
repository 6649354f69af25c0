# Empty names pushed out the lead to a file's lines

**Found by** a developer (a model), in the code.

**Showed.** Suspected from the code, while a test with 40 empty names passed. It takes a race: the names are read empty, the file gets a line, another name is committed with it, and then the empty ones are. The line was shown and alerted twice.

**Cause.** An inode's clue keeps its 16 newest streams, and each empty name is one. Hard links, and lines with times, have a second clue. Symbolic links to a log without times have none.

**Fix.** An empty file's lead goes to the end of the list, where it pushes out no other.

**Test.** `many_names_that_were_read_empty_and_are_committed_late_do_not_hide_the_one_with_the_lines` in `indexer/tests/indexing/streams.rs`.
