# Erasing the line before the last doubled the last

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `sed -i`, 20 lines were shown as 21, with 21 alerts.

**Cause.** It was taken for a log that had been cut back and had said its last line again.

**Fix.** That is believed only of a file that kept its inode, or of [an object](object_cut_back_loses_equal_event.md). At first either also had to have repeated a line, and a second reader (a model) saw that this lost an event. The test of a log that is cut back now keeps its inode.

**Test.** `erasing_the_lines_before_the_last_leaves_that_one_once` in `indexer/tests/histories/rewrites.rs`.
