# A hidden log was no longer read once it was copied to its plain name

**Found by** a tester of the fixes, a model.

**Showed.** After `cp .a.log a.log`, lines that were added to `.a.log` were never found, and did not alert.

**Cause.** A dot file that starts like its final name is taken for a draft of it.

**Fix.** Not if it was made before that file, is longer, and was changed last. A draft of an existing file is made after it, and a stalled one is not longer.

**What failed.** At first it was enough to be longer or written since. A second tester showed that a backup was then read once `sed -i` had shortened its log, and so was a staging file.
`a_hidden_backup_stays_unread_when_its_log_is_made_anew` shows the first.

**Test.** `a_hidden_log_that_goes_on_after_it_was_copied_to_its_final_name_is_still_read` in `indexer/tests/indexing/finding.rs`.

**Cost.** The copied lines are then in two files, so they are shown and alert twice, as with any copy. It takes a file system that records when files are made.
