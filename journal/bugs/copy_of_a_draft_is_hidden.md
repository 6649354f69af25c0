# A file was hidden as the copy of one that is never read

Found by a tester of the fix for [copies at `source add`](rotated_copy_at_source_add_doubles.md), a model.

**How it showed.** `app.log.tmp.1` beside an equal `app.log.tmp` gave no lines, in a complete answer.

**Cause.** Any file with the earlier name could be the original, also one that listings pass over.

**Fix.** A file with a draft's name is an original only if it is indexed, or the copy has such a name too, as the generations of `.audit.log` do.

**Test.** `a_file_is_no_copy_of_one_that_is_never_read` in `indexer/tests/indexing/lookalikes.rs`.
