# An object that was cut back lost an equal event

**Found by** a second reader (a model).

**How it showed.** An object was cut back, and went on with a line equal to its old last one. That event was neither shown nor alerted.

**Cause.** A cut in an object was believed only if its text had repeated a line before. That was a guess, on the side that loses.

**Fix.** The guess is deleted. A local file with a new inode is still taken for an edit, though the mirror of a log that was cut back looks the same. The other side would double the last lines under `sed -i`, the manual's way to erase one.

**Test.** `a_deletion_just_before_the_last_instant_is_taken_for_a_log_that_was_cut_back` and `the_mirror_of_a_log_that_was_cut_back_is_taken_for_an_edit` in `indexer/tests/histories/lookalikes.rs`. The bucket's half of `erasing_the_lines_before_the_last_leaves_that_one_once` demanded the loss, and is gone.

**Cost.** Deleting a line from an object just before its last instant doubles that instant's lines, unless its source merges.
