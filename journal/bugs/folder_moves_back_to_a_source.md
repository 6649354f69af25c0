# Moving a folder back to a source that had it doubled lines, and indexing again then erased some

**Found by** a tester of the fixes, a model. A folder went to another source by exclusions and came back, and a file changed while neither read it.

| Showed | Cause | Fix |
| --- | --- | --- |
| A rotated object's generation was in both sources | The source remembered that text from before, so it did not look for it in the other one | Only a generation that it still shows ends the search (`handover::trace`) |
| A trimmed file's remaining lines were in both | A listing marked the source's older entry as present again. The other source's listing took that for the new version and marked its own entry as gone, so that was not parted | An entry that was saved earlier, of a file that is no newer, is behind (`given_up::release`) |
| `source reindex` then erased the lines that were trimmed off | Finding the file changed marked the gone entry as present, and a listing let go of it | It stays gone (`Job::give_up`) |

**Tests.** In `indexer/tests/indexing/splitting.rs`: those that use `move_back`, and `indexing_again_keeps_the_copy_of_a_deleted_file_whose_key_another_source_has`.
Without the fix, the two of a trimmed file fail only in some runs, since the listings race.

**Cost.** None known.

**Open.** A file that was deleted before the move, and returns with only some of its lines, shows those twice (`known_issue_deleted_file_returns_trimmed_in_another_source`).
`handover::trace` compares only with an entry that is not gone. No fix was tried.
